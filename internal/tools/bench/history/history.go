// Package history holds what clients sent and received during a run, in a form compact enough to
// keep every event of a long one.
package history

import (
	"math"
	"time"

	"github.com/readset/readset/internal/tools/bench/workload"
)

// Time is an instant on the run's clock, which all generator processes share up to a stated error.
type Time = time.Duration

// Never is the Time of an event that has not happened.
const Never Time = math.MaxInt64

// Outcome is what a client knows about a mutation.
type Outcome uint8

// The outcomes of a mutation. Returned and Thrown come with a commit timestamp.
const (
	Unknown   Outcome = iota // no answer yet, or one that does not say whether it committed
	Returned                 // committed with a reply
	Thrown                   // the function threw
	Refused                  // refused for overload; did not commit
	Rejected                 // any other definite failure; did not commit
	Abandoned                // still being refused when the run ended; did not commit
)

// Mutation is one request, with all its retries.
type Mutation struct {
	workload.Mutation
	ScheduledAt, SentAt, AnsweredAt Time
	Outcome                         Outcome
	Timestamp                       uint64
	Reply                           string // JSON if Returned, otherwise the error's text
}

// Push is one label of a subscription.
type Push struct {
	Label      uint64
	ReceivedAt Time
	Digest     Digest // of the value that the client holds at Label, or NotSampled
	FreshAt    Time   // the last time at which the client was seen to show this result as fresh, or 0
}

// Subscription is the life of one subscription, across reconnects.
type Subscription struct {
	Query              workload.Query
	Connection         *Connection
	OpenedAt, ClosedAt Time
	Pushes             []Push
	StaleTimes         []Time // when the client was told that the subscription is stale
}

// Connection is the life of one client's successive sockets.
type Connection struct {
	LossTimes     []Time // when an established socket ended, ascending
	FailbackTimes []Time // the LossTimes at which the client left a working server
}

// District is the history of one district: its mutations, and subscriptions to its queries.
type District struct {
	Mutations     []*Mutation
	Subscriptions []*Subscription
}
