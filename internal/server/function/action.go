package function

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"time"
)

// Limits of actions.
const (
	DefaultActionTimeout = 10 * time.Minute
	MaxActionTimeout     = time.Hour
	// MaxHTTPBodyBytes bounds the body of an outgoing request, of its response, and of the response of an HTTP action.
	MaxHTTPBodyBytes = 16 << 20
)

// ActionCall is the part of a Call that only a function with Effects gets. The Snapshot of that Call holds no timestamp: it
// is for variables, and each read sees a recent value.
type ActionCall struct {
	// Context ends at the action's timeout, when its job is canceled, and at shutdown. Run then returns its cause.
	Context context.Context
	Host    ActionHost
	JobID   string        // equal in all attempts of a job, and empty without a job
	HTTP    *HTTPExchange // nil unless the function is an HTTPAction
}

// DueTime is the time for which a function schedules a job.
type DueTime struct {
	Instant time.Time
	// DelayStart is the reading of a server's clock to which the function has added a delay, or zero if it has named Instant itself.
	DelayStart time.Time
}

// ActionHost performs the effects of one run. It is safe for concurrent use. Its methods block, and their errors are of
// type *Error, which includes what a callee has thrown.
type ActionHost interface {
	RunQuery(name string, arguments []byte) ([]byte, error)
	// RunMutation runs one transaction. If a call with the same idempotencyKey, unless that is empty, has committed before,
	// RunMutation returns the result of that call instead, or fails if that call had other arguments.
	RunMutation(name string, arguments []byte, idempotencyKey string) ([]byte, error)
	RunAction(name string, arguments []byte) ([]byte, error)
	// Schedule and Cancel each commit a transaction.
	Schedule(name string, arguments []byte, dueTime DueTime) (jobID string, err error)
	Cancel(jobID string) (bool, error)
	GetTime() time.Time
	// NewHTTPClient returns a client with the limits of outgoing requests. The caller may change its fields.
	NewHTTPClient() *http.Client
	// AddMemory charges the run for more memory, or for less if byteCount is negative. The end of the run releases all of it. While other
	// runs hold the memory it waits, until ctx ends, so the caller must not hold a processor.
	AddMemory(ctx context.Context, byteCount int) error
	// TryAddMemory is AddMemory, but reports false instead of waiting or failing.
	TryAddMemory(byteCount int) bool
	// AcquireProcessor waits until the run may compute. The run calls ReleaseProcessor before each wait, and at its end.
	AcquireProcessor() error
	ReleaseProcessor()
}

// StartMemoryEstimator is a Function whose run needs memory before its handler starts.
type StartMemoryEstimator interface {
	EstimateStartBytes() int
}

// EstimateStartBytes returns 0 unless callee is a StartMemoryEstimator.
func EstimateStartBytes(callee Function) int {
	if estimator, isEstimator := callee.(StartMemoryEstimator); isEstimator {
		return estimator.EstimateStartBytes()
	}
	return 0
}

// ActionPolicy is what an action declares about its runs. A field that is 0 takes its default.
type ActionPolicy struct {
	Timeout time.Duration
	// AllowsAnonymous lets callers without an identity reach an HTTPAction on a server that requires one.
	AllowsAnonymous bool
	// The other fields apply to jobs. The delay after a failed attempt starts at InitialBackoff, and doubles up to MaxBackoff.
	MaxAttemptCount            int
	InitialBackoff, MaxBackoff time.Duration
}

// ActionPolicyOwner is a Function that may declare an ActionPolicy.
type ActionPolicyOwner interface {
	GetActionPolicy() ActionPolicy
}

// GetActionPolicy returns the policy of callee, with its defaults.
func GetActionPolicy(callee Function) (policy ActionPolicy) {
	if owner, isOwner := callee.(ActionPolicyOwner); isOwner {
		policy = owner.GetActionPolicy()
	}
	policy.Timeout, policy.MaxAttemptCount = cmp.Or(policy.Timeout, DefaultActionTimeout), cmp.Or(policy.MaxAttemptCount, 10)
	policy.InitialBackoff = cmp.Or(policy.InitialBackoff, time.Second)
	policy.MaxBackoff = cmp.Or(policy.MaxBackoff, max(10*time.Minute, policy.InitialBackoff))
	return policy
}

// Verify returns an error for a field that is out of range.
func (p ActionPolicy) Verify() error {
	const maxBackoff = 7 * 24 * time.Hour
	switch {
	case p.Timeout < 0 || p.Timeout > MaxActionTimeout:
		return fmt.Errorf("the timeout must be positive and at most %v, got %v", MaxActionTimeout, p.Timeout)
	case p.MaxAttemptCount < 0:
		return fmt.Errorf("the maximum number of attempts must be positive, got %d", p.MaxAttemptCount)
	case min(p.InitialBackoff, p.MaxBackoff) < 0 || max(p.InitialBackoff, p.MaxBackoff) > maxBackoff:
		return fmt.Errorf("a backoff must be positive and at most %v, got %v and %v", maxBackoff, p.InitialBackoff, p.MaxBackoff)
	}
	return nil
}

// GetBackoff returns the delay before the next attempt, when failureCount attempts have failed before the last one.
func (p ActionPolicy) GetBackoff(failureCount int) time.Duration {
	return time.Duration(min(math.Ldexp(float64(p.InitialBackoff), failureCount), float64(p.MaxBackoff)))
}
