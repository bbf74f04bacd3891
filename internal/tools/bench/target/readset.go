package target

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/readset/readset/client"
	"github.com/readset/readset/internal/tools/bench/history"
	"github.com/readset/readset/internal/tools/bench/workload"
)

const tokenLifetime = 24 * time.Hour

// Credentials are the secrets of a readset cluster.
type Credentials struct {
	AdminToken string
	JWTSecret  string // signs the users' tokens with HS256
}

// ReadCredentials takes the secrets from the environment, which other users cannot read.
func ReadCredentials() Credentials {
	return Credentials{AdminToken: os.Getenv("READSET_ADMIN_TOKEN"), JWTSecret: os.Getenv("READSET_JWT_SECRET")}
}

// SignToken returns a JWT for identity.
func (c Credentials) SignToken(identity workload.Identity) (string, error) {
	claims := jwt.MapClaims{"sub": identity.Subject, "role": identity.Role, "exp": time.Now().Add(tokenLifetime).Unix()}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(c.JWTSecret))
}

// readsetSystem reaches readset through its public Go client.
type readsetSystem struct {
	urls          []string
	credentials   Credentials
	counters      *Counters
	admins        []*client.Client // one for each server
	insertCount   atomic.Uint64
	httpTransport *http.Transport
}

// Open is the Opener of readset.
func (c Credentials) Open(urls []string, counters *Counters) (System, error) {
	system := &readsetSystem{urls: urls, credentials: c, counters: counters}
	system.httpTransport = &http.Transport{DialContext: counters.Dial, MaxConnsPerHost: maxHTTPConnections, MaxIdleConnsPerHost: maxHTTPConnections}
	for _, url := range urls {
		admin, err := client.New(client.Options{
			URLs:     []string{url},
			GetToken: func(context.Context) (string, error) { return c.AdminToken, nil },
		})
		if err != nil {
			system.Close()
			return nil, err
		}
		system.admins = append(system.admins, admin)
	}
	return system, nil
}

func (s *readsetSystem) Insert(ctx context.Context, batch workload.Batch) error {
	admin := s.admins[s.insertCount.Add(1)%uint64(len(s.admins))]
	if _, err := admin.Mutate(ctx, workload.SeedFunction, batch.GetArguments()); err != nil {
		return fmt.Errorf("insert %d rows into %s: %w", len(batch.Rows), batch.Table, err)
	}
	return nil
}

func (s *readsetSystem) Close() {
	for _, admin := range s.admins {
		admin.Close()
	}
}

func (s *readsetSystem) Connect(identity workload.Identity, affinityKey string, listener Listener) (Connection, error) {
	isConnected := false // only the client's goroutine uses it
	connected, err := client.New(client.Options{
		URLs:        s.urls,
		AffinityKey: affinityKey,
		Dial:        s.counters.Dial,
		GetToken:    func(context.Context) (string, error) { return s.credentials.SignToken(identity) },
		OnConnectionChange: func(_ string, err error) {
			if errors.Is(err, client.ErrProtocolViolation) {
				listener.HandleProtocolViolation(err)
			}
			if isConnected && err != nil {
				listener.HandleSocketLoss(errors.Is(err, client.ErrFailback))
			}
			isConnected = err == nil
		},
		OnRetry:     func(string, *client.Error) { s.counters.Retries.Add(1) },
		ShouldRetry: func(_ string, cause *client.Error) bool { return shouldRetry(listener, cause) },
	})
	if err != nil {
		return nil, err
	}
	return &readsetConnection{client: connected, counters: s.counters}, nil
}

func (s *readsetSystem) NewHTTPMutator(identity workload.Identity, listener Listener) (Mutator, error) {
	token, err := s.credentials.SignToken(identity)
	return &httpMutator{system: s, token: token, listener: listener}, err
}

func shouldRetry(listener Listener, cause *client.Error) bool {
	return cause.Code != "overloaded" || !listener.ShouldGiveUp()
}

type readsetConnection struct {
	client   *client.Client
	counters *Counters
}

func (c *readsetConnection) Subscribe(function string, arguments any, onUpdate func(Update)) (Subscription, error) {
	subscription, err := c.client.Subscribe(function, arguments, func(update client.Update) {
		switch update.Kind {
		case client.Changed:
			c.counters.ChangedResults.Add(1)
			fallthrough
		case client.Unchanged, client.Thrown:
			onUpdate(Update{Kind: Labeled, Label: update.Timestamp, Value: update.Value})
		case client.Stale, client.Failed:
			onUpdate(Update{Kind: Stale})
		case client.Ended:
			onUpdate(Update{Kind: Ended, Err: update.Err})
		}
	})
	if err != nil {
		return nil, err
	}
	return readsetSubscription{subscription}, nil
}

type readsetSubscription struct{ *client.Subscription }

func (s readsetSubscription) GetFreshLabel() uint64 {
	if update := s.GetLastUpdate(); update.Kind == client.Changed || update.Kind == client.Unchanged {
		return update.Timestamp
	}
	return 0
}

func (c *readsetConnection) Mutate(ctx context.Context, function string, arguments any, onAnswer func(Answer)) {
	c.client.MutateAsync(ctx, function, arguments, func(result client.Result, err error) { onAnswer(makeAnswer(result, err)) })
}

func (c *readsetConnection) Resolve(ctx context.Context, function string, arguments any, requestID string) Answer {
	answer := makeAnswer(c.client.MutateWithRequestID(ctx, function, arguments, requestID))
	if answer.Timestamp == 0 {
		answer.Outcome = history.Unknown // the failure of this attempt says nothing about the earlier ones
	}
	return answer
}

func makeAnswer(result client.Result, err error) Answer {
	if err == nil {
		return Answer{Outcome: history.Returned, Timestamp: result.Timestamp, Reply: string(result.Value)}
	}
	answer := Answer{Outcome: history.Rejected, Timestamp: result.Timestamp, Reply: err.Error()}
	cause, isFromServer := errors.AsType[*client.Error](err)
	switch {
	case result.Timestamp != 0:
		answer.Outcome = history.Thrown
	case isFromServer && (cause.Code == "outcome_unknown" || cause.Code == "request_expired"):
		answer.Outcome, answer.RequestID = history.Unknown, cause.RequestID
	case isFromServer && cause.Code == "overloaded":
		answer.Outcome = history.Refused
	case errors.Is(err, context.Canceled):
		answer.Outcome = history.Abandoned
	}
	return answer
}

func (c *readsetConnection) Close() { c.client.Close() }
