// Package function is the contract between the code that schedules functions and the
// runtimes that execute them.
package function

import (
	"time"

	"github.com/readset/readset/internal/base/coroutine"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/patch"
)

// Snapshot reads the key space at one timestamp and records the read set. Calls may block on
// storage. After an error the run is void, whatever the function does next. Keys and values that
// it returns are immutable; it copies the keys and spans that it keeps. Values pass through Clock.ReadValue.
type Snapshot interface {
	// Get returns the value of key, or nil if it is absent.
	Get(key []byte) ([]byte, error)
	// GetBeforeWrite is Get for a key that the run writes next. It may answer nil without waiting for
	// storage; if that was wrong, the run is void and is repeated.
	GetBeforeWrite(key []byte) ([]byte, error)
	// Scan calls visit for each pair of span until visit returns false, and records only the part
	// that it visited. expectedCount sizes storage reads; 0 means unknown. visit may call the
	// Snapshot.
	Scan(span kv.Span, reverse bool, expectedCount int, visit func(key, value []byte) bool) error
	// Prefetch loads the uncached keys in one storage round trip, and records nothing.
	Prefetch(keys [][]byte) error
	// GetClock returns the clock of the run, which starts at the timestamp of the snapshot.
	GetClock() *Clock
	// PrefetchRanges is Prefetch for the pairs with which a Scan of each span would start.
	PrefetchRanges(spans []kv.Span, reverse bool, expectedCount int) error
	// ReserveMemory adds byteCount to the memory of the run, for its writes. It may wait for other runs to end.
	ReserveMemory(byteCount int) error
}

// Identity is the verified claims of a caller, each as canonical JSON. It is nil for an anonymous
// caller, and immutable.
type Identity map[string]string

// AuthenticatedClaim is a claim that every non-nil Identity has, so that a run which only asks
// whether the caller is signed in reads a claim like any other.
const AuthenticatedClaim = "readset:authenticated"

// ClaimNamesClaim is a claim with the sorted names of the claims of a token, which a run reads when it copies the identity. It
// omits exp, iat, nbf and jti, which differ between the tokens of one caller.
const ClaimNamesClaim = "readset:claimNames"

// Call is the input of one run.
type Call struct {
	Arguments []byte // as returned by Function.CanonicalizeArguments
	Identity  Identity
	Snapshot  Snapshot
	// WallClock and Seed are the clock and the source of random numbers of a mutation.
	WallClock     time.Time
	Seed          [32]byte
	EstimatedTime kv.Timestamp  // kv.Store.EstimateTime as of WallClock
	ClaimObserver ClaimObserver // may be nil
	// Recorder, if not nil, receives the trace of a query. Snapshot is then the snapshot whose spans it counts.
	Recorder      *patch.Recorder
	Subquery      *Subquery     // nil unless another function has called this one
	SubqueryCache SubqueryCache // may be nil
	// Coroutine runs a Go function, which may call runtime.Goexit. If it is nil, the run starts a goroutine.
	Coroutine       *coroutine.Runner
	RunTimeObserver RunTimeObserver // may be nil
	Origin          Origin
	Action          *ActionCall // nil unless the function has Effects
}

// ClaimObserver learns of the claims that a run reads before the run has ended.
type ClaimObserver interface {
	ObserveClaim(name string)
}

// Outcome is the output of a run that returned or threw. The caller owns it.
type Outcome struct {
	Value      []byte    // JSON; nil if the function threw
	Thrown     *Error    // a thrown error is a result: it has a label and a read set
	Writes     []kv.Pair // of a mutation that returned
	ClaimsRead []string  // sorted names of the claims that the run read, absent ones included
	// HasSubqueries means that the result also depends on functions that Function.Version does not cover.
	HasSubqueries bool
	ReadCount     int // of rows, without those of subqueries
}

// Function is one query, mutation or action. It is safe for concurrent use.
type Function interface {
	Kind() Kind
	// IsInternal reports whether only the admin, jobs and other functions may call the function.
	IsInternal() bool
	// Version changes when the code or schema that determines the function's results changes.
	Version() uint64
	// CanonicalizeArguments validates a JSON object and returns it in a form that is equal for
	// equal values. The error is an *Error that names the field.
	CanonicalizeArguments(arguments []byte) ([]byte, error)
	// Run executes the function on the calling task. An error is not a result: it is the
	// Snapshot's error, or an *Error for a timeout or another nondeterministic failure. Beside
	// an error, only Outcome.ClaimsRead and ReadCount are set.
	Run(call *Call) (Outcome, error)
}

// LegacyArgumentChecker is a Function whose arguments releases up to 9c81c87 checked less strictly.
type LegacyArgumentChecker interface {
	// CanonicalizeLegacyArguments is CanonicalizeArguments with the rules of those releases, for the jobs that they stored.
	CanonicalizeLegacyArguments(arguments []byte) ([]byte, error)
}

// Program is the schema and the functions of one catalog version.
type Program interface {
	// FindFunction returns the function named "module:export", or an *Error.
	FindFunction(name string) (Function, error)
}

// HomeRuleOwner is a Function that may declare where the records of its requests are stored.
type HomeRuleOwner interface {
	// GetHomeRule returns nil if the function declares no home.
	GetHomeRule() *protocol.HomeRule
}

// HomeRuleLister is a Program whose functions may be HomeRuleOwners.
type HomeRuleLister interface {
	// ListHomeRules returns the rules of the public mutations.
	ListHomeRules() protocol.HomeRules
}

// Catalog loads programs. It is safe for concurrent use.
type Catalog interface {
	// GetProgram returns the program in force at the stamp. It blocks only for the first use of a
	// catalog version.
	GetProgram(at kv.Stamp) (Program, error)
}
