package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

const (
	// keyRefreshInterval bounds how long a withdrawn key stays valid.
	keyRefreshInterval = 5 * time.Minute
	// minFetchInterval bounds the fetches that tokens with unknown keys can cause. It is also the
	// delay after a failed fetch.
	minFetchInterval = 2 * time.Second
)

// errKeysUnavailable is retryable, since the token may be valid. It does not show callers the cause.
var errKeysUnavailable = function.NewError(errorcode.Unavailable, "this server cannot get the identity provider's keys")

// keySet follows the public keys of an identity provider. The library's own HTTP client is not used: it
// discards a whole set for one bad key, and reports a failed fetch as an unknown key.
type keySet struct {
	fetchKeys func(context.Context) ([]json.RawMessage, error)
	logger    *slog.Logger
	requests  chan struct{} // asks for nextFetch to start

	mutex     sync.Mutex
	keys      []providerKey
	hasKeys   bool      // one of keys is usable
	lastFetch *keyFetch // has started
	nextFetch *keyFetch // has not started
}

// keyFetch is one attempt. err is set before done is closed.
type keyFetch struct {
	done chan struct{}
	err  error
}

// newKeySet makes the first attempt to fetch the keys, and later ones until ctx ends.
func newKeySet(ctx context.Context, fetchKeys func(context.Context) ([]json.RawMessage, error), logger *slog.Logger) *keySet {
	s := &keySet{
		fetchKeys: fetchKeys, logger: logger,
		requests: make(chan struct{}, 1), nextFetch: &keyFetch{done: make(chan struct{})},
	}
	go s.refreshPeriodically(ctx, s.refreshKeys(ctx))
	return s
}

func (s *keySet) refreshPeriodically(ctx context.Context, isCurrent bool) {
	for {
		time.Sleep(minFetchInterval)
		if isCurrent {
			select {
			case <-s.requests:
			case <-time.After(keyRefreshInterval - minFetchInterval):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return
		}
		isCurrent = s.refreshKeys(ctx)
	}
}

// refreshKeys reports whether it got usable keys.
func (s *keySet) refreshKeys(ctx context.Context) bool {
	s.mutex.Lock()
	fetch := s.nextFetch
	s.lastFetch, s.nextFetch = fetch, &keyFetch{done: make(chan struct{})}
	select {
	case <-s.requests: // this fetch answers it
	default:
	}
	s.mutex.Unlock()
	defer close(fetch.done)
	var encodedKeys []json.RawMessage
	if encodedKeys, fetch.err = s.fetchKeys(ctx); fetch.err == nil {
		fetch.err = s.replaceKeys(encodedKeys)
	}
	if fetch.err != nil {
		s.logger.Warn("cannot refresh the identity provider's keys", "error", fetch.err)
	}
	return fetch.err == nil
}

// replaceKeys withdraws the previous keys even if none of the new ones is usable.
func (s *keySet) replaceKeys(encodedKeys []json.RawMessage) error {
	keys := make([]providerKey, len(encodedKeys))
	for index, encoded := range encodedKeys {
		keys[index] = parseKey(encoded)
		if keys[index].err != nil {
			s.logger.Warn("ignoring a key of the identity provider", "index", index, "kid", keys[index].id, "error", keys[index].err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys, s.hasKeys = keys, slices.ContainsFunc(keys, func(key providerKey) bool { return key.err == nil })
	if !s.hasKeys {
		return fmt.Errorf("none of the %d keys can verify a signature", len(encodedKeys))
	}
	return nil
}

func (s *keySet) checkReady() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasKeys {
		return errKeysUnavailable
	}
	return nil
}

// verifyToken returns the result of parse. It refuses a token for its key or signature only if a fetch that began after the call
// has no key for it, since a rotation may also keep the key id, or have none.
func (s *keySet) verifyToken(parse func(jwt.Keyfunc) error, beginWait WaitHook) error {
	needsKey := false
	err := parse(func(token *jwt.Token) (any, error) {
		if err := s.checkReady(); err != nil {
			return nil, err
		}
		needsKey = true
		return s.findKeys(token)
	})
	if !needsKey || !isKeyMismatch(err) {
		return err
	}
	defer beginWait()()
	s.mutex.Lock()
	lastFetch, nextFetch := s.lastFetch, s.nextFetch
	select {
	case s.requests <- struct{}{}:
	default:
	}
	s.mutex.Unlock()
	timeout := time.After(providerTimeout)
	select {
	case <-lastFetch.done:
		if err := parse(s.findKeys); !isKeyMismatch(err) {
			return err
		}
	case <-timeout:
		return errKeysUnavailable
	}
	select {
	case <-nextFetch.done:
		if nextFetch.err == nil {
			return parse(s.findKeys)
		}
	case <-timeout:
	}
	return errKeysUnavailable
}

// findKeys is a jwt.Keyfunc. Several keys may share an id, as during a rotation, and a token or a key may have none.
func (s *keySet) findKeys(token *jwt.Token) (any, error) {
	keyID, _ := token.Header["kid"].(string)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var found jwt.VerificationKeySet
	var keyErr error
	for _, key := range s.keys {
		if (key.id == keyID || key.id == "" || keyID == "") && slices.Contains(key.algorithms, token.Method.Alg()) {
			found.Keys = append(found.Keys, key.public)
		} else if key.id == keyID {
			keyErr = key.err
		}
	}
	switch {
	case found.Keys != nil:
		return found, nil
	case keyErr != nil:
		return nil, fmt.Errorf("the identity provider's key %.100q is unusable: %w", keyID, keyErr)
	default:
		return nil, fmt.Errorf("the identity provider has no key with kid %.100q for alg %s", keyID, token.Method.Alg())
	}
}

func isKeyMismatch(err error) bool {
	return errors.Is(err, jwt.ErrTokenUnverifiable) || errors.Is(err, jwt.ErrTokenSignatureInvalid)
}
