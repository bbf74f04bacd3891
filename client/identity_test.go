package client

import (
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestIdentityDependsOnlyOnIssuerAndSubject(t *testing.T) {
	parseClaims := func(issuer, subject string, tokenID int) identity {
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iss": issuer, "sub": subject, "jti": tokenID}).SignedString([]byte("secret"))
		require.NoError(t, err)
		return parseIdentity(token)
	}
	require.Equal(t, parseClaims("a", "alice", 1), parseClaims("a", "alice", 2))
	require.NotEqual(t, parseClaims("a", "alice", 1), parseClaims("a", "bob", 1))
	require.NotEqual(t, parseClaims("a", "alice", 1), parseClaims("b", "alice", 1))
}
