package auth

import (
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// normalizeIssuer replaces the iss that Google also writes without a scheme, so that a user has one identity.
func normalizeIssuer(claims jwt.MapClaims, expectedIssuer string) {
	if claims["iss"] == "accounts.google.com" && expectedIssuer == "https://accounts.google.com" {
		claims["iss"] = expectedIssuer
	}
}

func (c Config) checkIssuer(claims jwt.MapClaims) error {
	if c.Issuer == "" {
		return nil
	}
	issuer, _ := claims["iss"].(string)
	switch issuer {
	case c.Issuer:
		return nil
	case "":
		return newRefusal("the iss claim is required, and must be %q", c.Issuer)
	default:
		return newRefusal("token has invalid issuer %.200q; --jwt-issuer is %q", issuer, c.Issuer)
	}
}

// checkAudience takes the client that a token was issued to as the audience of a token without aud,
// such as an access token of Amazon Cognito.
func (c Config) checkAudience(claims jwt.MapClaims) error {
	if c.Audience == "" {
		return nil
	}
	audiences, err := claims.GetAudience()
	if err != nil {
		return newRefusal("token claim aud: %v", err)
	}
	for _, name := range []string{"client_id", "azp"} {
		if clientID, isString := claims[name].(string); isString && claims["aud"] == nil {
			audiences = append(audiences, clientID)
		}
	}
	if len(audiences) == 0 {
		return newRefusal("the aud claim is required, or client_id or azp in its place; --jwt-audience is %q", c.Audience)
	}
	for expected := range strings.SplitSeq(c.Audience, ",") {
		expected = strings.TrimSpace(expected)
		if expected != "" && slices.Contains(audiences, expected) {
			return nil
		}
	}
	return newRefusal("token has invalid audience %.200q; --jwt-audience is %q", strings.Join(audiences, ","), c.Audience)
}
