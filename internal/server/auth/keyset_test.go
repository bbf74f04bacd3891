package auth

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

func getPrivateKey(keyID string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed([]byte(strings.Repeat(keyID, ed25519.SeedSize)[:ed25519.SeedSize]))
}

func formatKey(keyID string) string {
	public := getPrivateKey(keyID).Public().(ed25519.PublicKey)
	return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q}`, keyID, base64.RawURLEncoding.EncodeToString(public))
}

// providerFixture is an Authenticator whose provider is in memory, on a virtual clock.
type providerFixture struct {
	t             *testing.T
	authenticator *Authenticator
	keys          atomic.Pointer[[]json.RawMessage] // nil while the provider is down
	fetchCount    atomic.Int32
	fetchDelay    atomic.Int64 // a time.Duration
}

func runProviderFixture(t *testing.T, firstKeys []string, test func(t *testing.T, f *providerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(minFetchInterval) // lets the refreshing goroutine end
		defer cancel()
		f := &providerFixture{t: t}
		if firstKeys != nil {
			f.publishKeys(firstKeys...)
		}
		keys := newKeySet(ctx, func(context.Context) ([]json.RawMessage, error) {
			f.fetchCount.Add(1)
			time.Sleep(time.Duration(f.fetchDelay.Load()))
			if published := f.keys.Load(); published != nil {
				return *published, nil
			}
			return nil, errors.New("the provider is down")
		}, slog.New(slog.DiscardHandler))
		f.authenticator = &Authenticator{parser: jwt.NewParser(), keys: keys, verifyToken: keys.verifyToken}
		test(t, f)
	})
}

func (f *providerFixture) publishKeys(keys ...string) {
	encodedKeys := []json.RawMessage{}
	for _, key := range keys {
		encodedKeys = append(encodedKeys, json.RawMessage(key))
	}
	f.keys.Store(&encodedKeys)
}

// authenticate returns the code of the refusal of a token, or "".
func (f *providerFixture) authenticate(keyID string) errorcode.Code {
	_, err := f.authenticator.Authenticate(signToken(f.t, jwt.SigningMethodEdDSA, getPrivateKey(keyID), keyID, nil))
	if err == nil {
		return ""
	}
	return function.ToError(err).Code
}

func TestProviderThatIsDownAtStartCausesOnlyRetryableErrors(t *testing.T) {
	runProviderFixture(t, nil, func(t *testing.T, f *providerFixture) {
		time.Sleep(time.Minute)
		require.Error(t, f.authenticator.CheckReady())
		require.Equal(t, errorcode.Unavailable, f.authenticate("a"))
		f.publishKeys(formatKey("a"))
		time.Sleep(2 * minFetchInterval)
		require.NoError(t, f.authenticator.CheckReady())
		require.Empty(t, f.authenticate("a"))
	})
}

func TestKeysOutlastAnOutage(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		f.keys.Store(nil)
		time.Sleep(3 * keyRefreshInterval)
		require.NoError(t, f.authenticator.CheckReady())
		require.Empty(t, f.authenticate("a"))
		require.Equal(t, errorcode.Unavailable, f.authenticate("b"), "the provider may have added it")
	})
}

func TestTokenUsesTheKeyOfAFetchInProgress(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		f.publishKeys(formatKey("b"))
		f.fetchDelay.Store(int64(3 * time.Second))
		defer time.Sleep(time.Minute) // lets the requested fetch end
		time.Sleep(keyRefreshInterval + time.Second)
		require.Empty(t, f.authenticate("b"))
	})
}

func TestOnlyATokenWithAnUnknownKeyReportsAWait(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		synctest.Wait()
		f.publishKeys(formatKey("a"), formatKey("b"))
		for _, test := range []struct {
			keyID         string
			expectedCount int
		}{{"a", 0}, {"b", 1}, {"b", 0}} {
			beginCount, endCount := 0, 0
			_, err := f.authenticator.AuthenticateWithHook(signToken(t, jwt.SigningMethodEdDSA, getPrivateKey(test.keyID), test.keyID, nil), func() func() {
				beginCount++
				return func() { endCount++ }
			})
			require.NoError(t, err)
			require.Equal(t, []int{test.expectedCount, test.expectedCount}, []int{beginCount, endCount}, test.keyID)
		}
	})
}

func TestRotationIsFollowedForTokensWithoutAKeyID(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		authenticate := func(keyID string) error {
			token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"sub": "alice", "exp": time.Now().Add(time.Hour).Unix()})
			signed, err := token.SignedString(getPrivateKey(keyID))
			require.NoError(t, err)
			_, err = f.authenticator.Authenticate(signed)
			return err
		}
		require.NoError(t, authenticate("a"))
		require.EqualValues(t, 1, f.fetchCount.Load())
		f.publishKeys(formatKey("b"))
		require.NoError(t, authenticate("b"))
		require.Equal(t, errorcode.Unauthenticated, function.ToError(authenticate("a")).Code)
	})
}

func TestRotationThatKeepsTheKeyIDIsFollowed(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		f.publishKeys(strings.Replace(formatKey("b"), `"kid":"b"`, `"kid":"a"`, 1))
		_, err := f.authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, getPrivateKey("b"), "a", nil))
		require.NoError(t, err)
		require.Equal(t, errorcode.Unauthenticated, f.authenticate("a"))
	})
}

func TestKeysThatShareAnIDAreAllValid(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a"), strings.Replace(formatKey("b"), `"kid":"b"`, `"kid":"a"`, 1)}, func(t *testing.T, f *providerFixture) {
		require.Empty(t, f.authenticate("a"))
		_, err := f.authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, getPrivateKey("b"), "a", nil))
		require.NoError(t, err)
		require.Equal(t, errorcode.Unauthenticated, f.authenticate("b"), "no key has that id")
	})
}

func TestBadKeysDoNotBlockARotation(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		f.publishKeys(`{"kty":"RSA","kid":"c","n":"!"}`, `{"kty":7}`, `null`, `{"kty":"OKP","crv":"Ed25519","kid":"d","x":"AA"}`, `{"kty":"new"}`,
			strings.Replace(formatKey("e"), "{", `{"use":"enc",`, 1), formatKey("b"))
		require.Empty(t, f.authenticate("b"))
		for _, keyID := range []string{"a", "c", "d", "e"} {
			require.Equal(t, errorcode.Unauthenticated, f.authenticate(keyID), keyID)
		}
	})
}

func TestWithdrawnKeyEndsWithoutAReplacement(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		f.publishKeys()
		time.Sleep(keyRefreshInterval + time.Second)
		require.NotEmpty(t, f.authenticate("a"))
	})
}

func TestUnknownKeysShareFetchesAndHideNoNewKey(t *testing.T) {
	runProviderFixture(t, []string{formatKey("a")}, func(t *testing.T, f *providerFixture) {
		var callers sync.WaitGroup
		for index := range 100 {
			callers.Go(func() { assert.Equal(t, errorcode.Unauthenticated, f.authenticate(fmt.Sprint("unknown", index))) })
		}
		callers.Wait()
		f.publishKeys(formatKey("b"))
		require.Empty(t, f.authenticate("b"))
		require.EqualValues(t, 3, f.fetchCount.Load())
	})
}

func TestResponseThatIsNoKeySetIsAFailedFetch(t *testing.T) {
	for _, body := range []string{`{"error":"maintenance"}`, `<html>`, `{"keys":7}`} {
		provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }))
		_, err := fetchKeys(t.Context(), provider.URL)
		provider.Close()
		require.ErrorContains(t, err, provider.URL, body)
	}
}
