package client

import (
	"fmt"

	"github.com/golang-jwt/jwt/v5"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
)

// identity is what the server scopes request ids to. The zero value is an anonymous caller.
type identity struct {
	issuer, subject string
	opaqueToken     string // a token that is not a JWT, such as the admin's
}

// setIdentity makes later requests those of the token's caller, and also those that preceded the first token. The caller
// holds the mutex.
func (c *Client) setIdentity(token string) {
	isFirst := c.identity == nil
	if c.identity = new(parseIdentity(token)); isFirst {
		for _, pending := range c.requests {
			pending.identity = c.identity
		}
	}
}

func newCallerChangeError() *Error {
	return protocol.NewError(errorcode.Unauthenticated, "GetToken returned another caller's token before the call was answered")
}

// parseIdentity does not verify the token: the server closes the connection if it is invalid.
func parseIdentity(token string) identity {
	claims := jwt.MapClaims{} // like the server, it accepts any type in other claims
	if _, _, err := jwt.NewParser(jwt.WithJSONNumber()).ParseUnverified(token, claims); err != nil {
		return identity{opaqueToken: token}
	}
	return identity{issuer: fmt.Sprintf("%#v", claims["iss"]), subject: fmt.Sprintf("%#v", claims["sub"])}
}
