package action_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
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

// sendRaw sends a request head as it is, and returns the whole response.
func (f *fixture) sendRaw(head string) string {
	socket, err := net.Dial("tcp", strings.TrimPrefix(f.server.GetURL(), "http://"))
	require.NoError(f, err)
	defer socket.Close()
	_, err = io.WriteString(socket, head+"\r\n\r\n")
	require.NoError(f, err)
	response, err := io.ReadAll(socket)
	require.NoError(f, err)
	return string(response)
}

func TestHandlerGetsNoPathOfAnotherRoute(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		for _, path := range []string{"/files/old/%2e%2E/a", "/files/%2e/old/a", "/files/old/..%2fa", "/files/old%2Fa", "/files/%2Fold/a"} {
			require.Regexp(f, `^HTTP/1.0 400 `, f.sendRaw("GET /http"+path+" HTTP/1.0"), path)
		}
		for sent, expected := range map[string]string{
			"/files/https%3A%2F%2Fa.example": "/files/https%3A%2F%2Fa.example", "/files/..a/b..": "/files/..a/b..", `/files/a\..\old\b`: "/files/a%5C..%5Cold%5Cb", "/files/a#b": "/files/a%23b",
		} {
			require.Contains(f, f.sendRaw("GET /http"+sent+" HTTP/1.0"), "\r\n/files/,"+f.server.GetURL()+"/http"+expected+",")
		}
		if strings.HasSuffix(f.Name(), "typescript") {
			require.Contains(f, f.sendRaw("GET /http/files/a%2Fb|c HTTP/1.0"), "/http/files/a%2Fb|c,")
			require.Contains(f, f.sendRaw("GET /http/files/a%2F%2Fb|c HTTP/1.0"), "/http/files/a%2F%2Fb|c,")
		}
		for _, path := range []string{"/files/old/..%2fa|b", "/files/old/../a|b", "/files//old/a|b"} {
			require.Regexp(f, `^HTTP/1.0 400 `, f.sendRaw("GET /http"+path+" HTTP/1.0"), path)
		}
	})
}

func TestHandlerNeverGetsTheAdminToken(t *testing.T) {
	runInBothLanguages(t, nil, func(f *fixture) {
		admin, user := "Bearer "+servertest.AdminToken, "Bearer "+f.signToken("ada")
		for value, expectedStatus := range map[string]string{
			user + "\r\nAuthorization: " + admin: "400", admin + ", " + user: "201", user + "," + admin: "201", servertest.AdminToken: "201",
		} {
			response := f.sendRaw("GET /http/files/a HTTP/1.0\r\nAuthorization: " + value)
			require.Regexp(f, "^HTTP/1.0 "+expectedStatus, response)
			require.NotContains(f, response, servertest.AdminToken)
		}
		for credentials, isPassed := range map[string]bool{"ada:password": true, "ada:" + servertest.AdminToken: false, servertest.AdminToken + ":": false} {
			encoded := base64.StdEncoding.EncodeToString([]byte(credentials))
			require.Equal(f, isPassed, strings.Contains(f.sendRaw("GET /http/files/a HTTP/1.0\r\nAuthorization: Basic "+encoded), encoded), credentials)
		}
	})
}

func TestRouteRefusesATokenThatCannotBeVerified(t *testing.T) {
	provider := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(provider.Close)
	t.Parallel()
	config := servertest.NewConfig()
	deployer := startServer(t, config)
	require.NoError(t, deployer.deploy("testdata/app"))
	config.Auth.JWTSecret, config.Auth.Issuer, config.Auth.Audience = "", provider.URL, "app"
	f := startServerWithoutWaiting(t, config)
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	getStatus := func(issuer string) int {
		token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": issuer, "aud": "app", "sub": "ada", "exp": time.Now().Add(time.Hour).Unix()}).SignedString(key)
		require.NoError(t, err)
		return f.send(http.MethodGet, "/http/files/a", "", "Authorization", "Bearer "+token).status
	}
	f.waitUntil(func() bool { return f.send(http.MethodGet, "/http/files/a", "").status == http.StatusCreated })
	require.Equal(t, http.StatusServiceUnavailable, getStatus(provider.URL))
	require.Equal(t, http.StatusCreated, getStatus("https://sender.example"), "the handler checks a sender's own token")
}

func TestResponseToHeadKeepsTheLengthOfTheHandler(t *testing.T) {
	t.Parallel()
	app := readset.NewApp()
	app.Version = "1"
	readset.HTTPAction(app, "GET /file", func(_ *readset.ActionContext, writer http.ResponseWriter, request *http.Request) error {
		http.ServeContent(writer, request, "file.txt", time.Time{}, strings.NewReader("0123456789"))
		return nil
	})
	config := servertest.NewConfig()
	var err error
	config.GoApp, err = app.Build()
	require.NoError(t, err)
	require.Equal(t, "10", startServer(t, config).send(http.MethodHead, "/http/file", "").header.Get("Content-Length"))
}
