package readset

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/readset/readset/internal/cluster/kv"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/value"
)

// Context is a *QueryContext or a *MutationContext. It is valid until its function returns, and
// must be used by one goroutine at a time. So are the rows that a query reads: later runs reuse their
// memory. A copy of a row stays valid.
type Context interface {
	Caller
	// IsPast reports whether the time of the database has reached instant. A query runs again when the answer changes, and a
	// mutation commits only at a timestamp at which the answer holds.
	IsPast(instant time.Time) bool
	// TruncatedNow returns the time of the database in UTC, rounded down to a multiple of granularity since the Unix epoch. It is part of
	// the read set, like IsPast. It panics unless granularity is a positive multiple of a millisecond.
	TruncatedNow(granularity time.Duration) time.Time

	getRun() *run
}

// Caller is a Context or an *ActionContext.
type Caller interface {
	// IsAuthenticated reports whether the caller sent a valid token.
	IsAuthenticated() bool
	// GetSubject returns the "sub" claim, or false for an anonymous caller.
	GetSubject() (subject string, isAuthenticated bool)
	// GetClaim decodes a claim of the caller's token into target, and reports whether it exists.
	// Subscribers share a run of a query as long as they agree on the claims that it read.
	GetClaim(name string, target any) (exists bool, err error)
	// GetVariable returns the value of a variable, which `readset env set` has stored. A query runs again when it changes.
	GetVariable(name string) (value string, exists bool, err error)
	// GetLogger returns the logger behind `readset logs`. It names the run, and redacts the values of variables.
	GetLogger() *slog.Logger

	runQuery(name string, arguments []byte) (*patch.Subresult, *patch.Recorder, error)
}

// QueryContext is the snapshot and the caller of one run of a query.
type QueryContext struct {
	run *run
}

// IsAuthenticated implements Context.
func (c *QueryContext) IsAuthenticated() bool {
	_, exists := c.getRun().session.GetClaim(function.AuthenticatedClaim)
	return exists
}

// GetSubject implements Context.
func (c *QueryContext) GetSubject() (subject string, isAuthenticated bool) {
	exists, err := c.GetClaim("sub", &subject)
	return subject, exists && err == nil
}

// GetClaim implements Context.
func (c *QueryContext) GetClaim(name string, target any) (exists bool, err error) {
	claim, exists := c.getRun().session.GetClaim(name)
	if !exists {
		return false, nil
	}
	return true, decodeClaim(name, claim, target)
}

func decodeClaim(name, claim string, target any) error {
	if text, isText := target.(*string); isText {
		if content, _, isPlain := value.CutPlainString(claim); isPlain {
			*text = content
			return nil
		}
	}
	if err := codec.Unmarshal([]byte(claim), target); err != nil {
		return fmt.Errorf("claim %q: %w", name, err)
	}
	return nil
}

// GetLogger implements Context.
func (c *QueryContext) GetLogger() *slog.Logger { return c.getRun().call.GetLogger() }

// GetVariable implements Context.
func (c *QueryContext) GetVariable(name string) (value string, exists bool, err error) {
	return c.getRun().session.GetVariable(name)
}

func (c *QueryContext) runQuery(name string, arguments []byte) (*patch.Subresult, *patch.Recorder, error) {
	current := c.getRun()
	result, err := current.session.RunQuery(current.program, name, arguments)
	return result, current.call.Recorder, err
}

// IsPast implements Context.
func (c *QueryContext) IsPast(instant time.Time) bool {
	const maxSeconds = 1 << 40 // beyond every timestamp, and within the range of UnixMicro
	seconds := max(-1, min(instant.Unix(), maxSeconds))
	microseconds := seconds*1e6 + int64(instant.Nanosecond()+999)/1000
	return c.getRun().call.Snapshot.GetClock().IsPast(kv.Timestamp(max(0, microseconds)))
}

// TruncatedNow implements Context.
func (c *QueryContext) TruncatedNow(granularity time.Duration) time.Time {
	if granularity <= 0 || granularity%time.Millisecond != 0 {
		panic(fmt.Sprintf("readset: the granularity of TruncatedNow is %v, and must be a positive multiple of 1ms", granularity))
	}
	rounded := c.getRun().call.Snapshot.GetClock().RoundDown(kv.Timestamp(granularity.Microseconds()))
	return time.UnixMicro(int64(rounded)).UTC()
}

// getRun panics on the handler's goroutine if the run is void. The function has then ignored the error that said so, and
// unwinding it is the only way to end a loop that ignores errors. On another goroutine, nothing would recover the panic, so
// the session returns the error again.
func (c *QueryContext) getRun() *run {
	if c.run == nil {
		panic("readset: the context is used after its function returned")
	}
	if err := c.run.session.Err(); err != nil && isOnHandlerGoroutine() {
		panic(err)
	}
	if _, err := c.run.snapshot.checkTimeLimit(); err != nil {
		_ = c.run.session.Abort(err) // the table call returns it, even if it needs no read
	}
	return c.run
}

// MutationContext is the transaction and the caller of one run of a mutation. Reads see the
// transaction's own writes.
type MutationContext struct {
	QueryContext
}

// Now returns the server's time at the start of the run.
func (c *MutationContext) Now() time.Time { return c.getRun().call.WallClock }

// RunAt schedules the mutation or action called name, if this transaction commits. It runs at dueTime or later, with no
// identity. A mutation commits at most once, and an action runs at least once. If it fails it is retried, and then kept for the admin. RunAt returns
// an id for Cancel.
func (c *MutationContext) RunAt(dueTime time.Time, name string, arguments any) (id string, err error) {
	return c.scheduleJob(function.DueTime{Instant: dueTime}, name, arguments)
}

func (c *MutationContext) scheduleJob(dueTime function.DueTime, name string, arguments any) (id string, err error) {
	encoded, err := encodeArguments(name, arguments)
	if err != nil {
		return "", err
	}
	current := c.getRun()
	return current.session.Schedule(current.program, name, encoded, dueTime)
}

// RunAfter is RunAt at Now plus delay. If the server's clock is behind the database's time, delay counts from the latter.
func (c *MutationContext) RunAfter(delay time.Duration, name string, arguments any) (id string, err error) {
	now := c.Now()
	return c.scheduleJob(function.DueTime{Instant: now.Add(delay), DelayStart: now}, name, arguments)
}

// Cancel removes a job, and reports whether there was one: waiting to run, running, or failed.
func (c *MutationContext) Cancel(id string) (bool, error) { return c.getRun().session.Cancel(id) }
