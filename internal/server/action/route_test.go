package action_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/servertest"
)

func requireIdentity(config *server.Config) { config.Auth.IsIdentityRequired = true }

func TestRequiredIdentityAppliesToRoutes(t *testing.T) {
	runInBothLanguages(t, requireIdentity, func(f *fixture) {
		for _, authorization := range []string{"", "Basic dXNlcg==", "Bearer " + f.signToken("ada") + "x"} {
			answered := f.send(http.MethodGet, "/http/files/a", "", "Authorization", authorization)
			require.Equal(f, http.StatusUnauthorized, answered.status, authorization)
			require.Contains(f, answered.body, "allowAnonymous")
		}
		for _, token := range []string{f.signToken("ada"), servertest.AdminToken} {
			require.Equal(f, http.StatusCreated, f.send(http.MethodGet, "/http/files/a", "", "Authorization", "Bearer "+token).status)
		}
	})
}

func TestWebhookCommitsOnce(t *testing.T) {
	runInBothLanguages(t, requireIdentity, func(f *fixture) {
		const key, body = "key of the webhook", "\xef\xbb\xbf{ \"raw\":\t\xff\x00 }\r\n"
		f.setVariable("WEBHOOK_KEY", key)
		deliver := func(id, body, signature string) answer {
			return f.send(http.MethodPost, "/http/events", body, "Event-Id", id, "Signature", signature, "Authorization", "Basic dXNlcg==")
		}
		for range 2 {
			require.Equal(f, "1", deliver("first", body, computeSignature(key, []byte(body))).body, f.log)
		}
		require.Equal(f, http.StatusUnauthorized, deliver("second", body+" ", computeSignature(key, []byte(body))).status)
		largest := strings.Repeat("x", 4<<20)
		require.Equal(f, "1", deliver("third", largest, computeSignature(key, []byte(largest))).body)
		f.requireAction(f.admin, "app:incrementOnce", object{"id": "first", "key": ""}, "[2, 2]")
		f.requireAction(f.admin, "app:incrementOnce", object{"id": "second", "key": ""}, "[1, 1]")
	})
}

func TestRoutes(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		base, token := f.server.GetURL(), "Bearer "+f.signToken("ada")
		answered := f.send(http.MethodGet, "/http/files/old/a%20b?size=2", "", "Authorization", token)
		require.Equal(f, "/files/old/,"+base+"/http/files/old/a%20b?size=2,ada,"+token, answered.body)
		require.Equal(f, http.StatusCreated, answered.status)
		require.Equal(f, "text/csv", answered.header.Get("Content-Type"))
		require.Equal(f, "sandbox", answered.header.Get("Content-Security-Policy"))
		require.Equal(f, "/files/,"+base+"/http/files/older,,", f.send(http.MethodGet, "/http/files/older", "", "Authorization", "Bearer "+servertest.AdminToken).body)
		require.Equal(f, http.StatusCreated, f.send(http.MethodHead, "/http/files/", "").status)
		for _, path := range []string{"/http/files", "/http/events", "/http/"} {
			require.Equal(f, http.StatusNotFound, f.send(http.MethodGet, path, "").status, path)
		}
		answered = f.send(http.MethodGet, "/http/files/broken", "")
		require.Equal(f, http.StatusInternalServerError, answered.status)
		require.NotContains(f, answered.body, "private cause")
		require.Contains(f, f.log.String(), "private cause")
	})
}

func TestErrorOfARouteGoesOnlyToTheLog(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		f.setVariable("WEBHOOK_KEY", "key")
		answered := f.send(http.MethodPost, "/http/events", "", "Event-Id", "refused", "Signature", computeSignature("key", nil))
		require.Equal(f, http.StatusInternalServerError, answered.status)
		require.NotContains(f, answered.body, "refused")
		require.Regexp(f, `function="http:POST /events" detail="refused {\\"id\\":\\"refused\\"}`, f.log.String())
	})
}
