// Package sandbox runs an app for its own tests. It is an ordinary server on a store in memory, with a clock that moves only
// when the test advances it. Jobs run only then, one at a time and in the order of their due times.
package sandbox

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript"
)

const (
	// ClockPath takes a POST from the admin, whose parameter milliseconds is the argument of AdvanceTime. It answers with the new time.
	ClockPath = "/admin/clock"
	// maxChainLength ends a chain of jobs that schedule each other without a delay.
	maxChainLength = 1000
	maxAdvance     = 100 * 365 * 24 * time.Hour
)

// Options names the app. At least one of GoApp and AppDirectory must be set.
type Options struct {
	GoApp        *catalog.GoApp
	AppDirectory string // of TypeScript functions
	Logger       *slog.Logger
}

// Access is what a test needs to call a Sandbox.
type Access struct {
	URL        string `json:"url"`
	AdminToken string `json:"adminToken"`
	JWTSecret  string `json:"jwtSecret"`
	TimeMillis int64  `json:"time"` // at the start
}

// stoppedClock is a host.Host whose time of day stands still. Its timers and its monotonic time are the system's.
type stoppedClock struct {
	host.Host
	microseconds atomic.Int64
}

func (c *stoppedClock) WallClock() time.Time { return time.UnixMicro(c.microseconds.Load()) }

func (c *stoppedClock) advanceTo(instant time.Time) {
	c.microseconds.Store(max(c.microseconds.Load(), instant.UnixMicro()))
}

// Sandbox is a running server. It is safe for concurrent use.
type Sandbox struct {
	Access
	// Stop waits until the server has ended.
	Stop func() error

	lifetime     context.Context
	server       *server.Server
	store        *stoppedStore
	clock        *stoppedClock
	advanceMutex sync.Mutex
}

// Start returns once the app is being served, on a free port of loopback.
func Start(ctx context.Context, options Options) (_ *Sandbox, err error) {
	s := &Sandbox{clock: &stoppedClock{Host: host.NewSystem()}, Access: Access{AdminToken: rand.Text(), JWTSecret: rand.Text() + rand.Text(), TimeMillis: time.Now().UnixMilli()}}
	s.clock.advanceTo(time.UnixMilli(s.TimeMillis))
	s.store = newStoppedStore(s.GetTime())
	s.server, err = server.New(ctx, server.Config{
		Store: s.store, GoApp: options.GoApp, ListenAddress: "127.0.0.1:0", Auth: auth.Config{AdminToken: s.AdminToken, JWTSecret: s.JWTSecret},
		Host: s.clock, RunsJobsOnDemand: true, AdminEndpoints: []admin.Endpoint{{Pattern: "POST " + ClockPath, Serve: s.serveClock}},
		PatchCheckInterval: 1, Registry: prometheus.NewRegistry(), Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(ctx)
	stopped := make(chan error, 1)
	go func() {
		defer cancel()
		stopped <- s.server.Run(lifetime)
	}()
	s.URL, s.lifetime, s.Stop = s.server.GetURL(), lifetime, sync.OnceValue(func() error {
		cancel()
		return <-stopped
	})
	if err := s.deploy(options.AppDirectory); err != nil {
		return nil, errors.Join(err, s.Stop())
	}
	if err := s.AdvanceTime(0); err != nil { // stores the recurring jobs
		return nil, errors.Join(err, s.Stop())
	}
	return s, nil
}

func (s *Sandbox) deploy(appDirectory string) error {
	if err := s.server.WaitUntilReady(s.lifetime); err != nil || appDirectory == "" {
		return err
	}
	bundle, err := typescript.Build(appDirectory)
	if err != nil {
		return err
	}
	return s.server.Deploy(s.lifetime, bundle, catalog.DeployOptions{}, func(string) {})
}

// GetTime returns the time of the database.
func (s *Sandbox) GetTime() time.Time { return s.clock.WallClock() }

// AdvanceTime moves the clock forward by duration. It stops at the due time of each job on the way, and waits for that job.
func (s *Sandbox) AdvanceTime(duration time.Duration) error {
	if duration < 0 || duration > maxAdvance {
		return fmt.Errorf("time can advance by 0 to 100 years, got %v", duration)
	}
	s.advanceMutex.Lock()
	defer s.advanceMutex.Unlock()
	end := s.GetTime().Add(duration)
	for chainLength, lastTime := 0, s.GetTime(); s.lifetime.Err() == nil; chainLength++ {
		if now := s.GetTime(); now.After(lastTime) {
			chainLength, lastTime = 0, now
		}
		if chainLength == maxChainLength {
			return fmt.Errorf("%d jobs in a row have scheduled the next without a delay; does a function schedule itself forever?", chainLength)
		}
		hasRun, err := s.server.RunNextJobs(s.lifetime, end, s.advanceClock)
		if err != nil {
			return err
		}
		if !hasRun {
			s.advanceClock(end)
			return nil
		}
	}
	return s.lifetime.Err()
}

func (s *Sandbox) advanceClock(instant time.Time) {
	s.clock.advanceTo(instant)
	s.store.advanceTo(instant)
}

func (s *Sandbox) serveClock(request admin.Request) (any, error) {
	milliseconds, err := strconv.ParseInt(request.Parameters.Get("milliseconds"), 10, 64)
	if err != nil || milliseconds < 0 || milliseconds > maxAdvance.Milliseconds() {
		return nil, function.NewError(errorcode.InvalidRequest, "time can advance by a whole number of milliseconds, from 0 to 100 years")
	}
	if err := s.AdvanceTime(time.Duration(milliseconds) * time.Millisecond); err != nil {
		return nil, function.NewError(errorcode.InvalidRequest, "%v", err)
	}
	return s.GetTime().UnixMilli(), nil
}
