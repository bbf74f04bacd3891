package neighbor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// RacerCount is the number of callers in a race.
	RacerCount = 8
	// answerTimeout is how long after the end of its schedule a mutation is abandoned.
	answerTimeout = 10 * time.Second
)

// Load sends mutations at a rate per second for duration. It returns a function that waits for their answers and checks them.
type Load func(ctx context.Context, cluster Cluster, rate float64, duration time.Duration) (finish func() (Result, error), err error)

// contention is RacerCount callers of a row whose amount starts at 1.
type contention struct {
	*openLoop
	owner   *Caller
	callers []*Caller
}

func startContention(ctx context.Context, cluster Cluster) (*contention, error) {
	c := &contention{openLoop: newOpenLoop(ctx), callers: make([]*Caller, RacerCount)}
	for index := range c.callers {
		var err error
		if c.callers[index], err = cluster.Connect(ctx); err != nil {
			return nil, err
		}
	}
	c.owner = c.callers[0]
	return c, c.owner.mutate(ctx, 0, "insert", c.owner.makeRange(0, 1), 1)
}

// makeFinisher checks the row's final amount, and then calls checkReplies.
func (c *contention) makeFinisher(ctx context.Context, checkReplies func() error) func() (Result, error) {
	end := time.Now()
	return func() (Result, error) {
		result, err := c.finish(end, answerTimeout)
		if err != nil {
			return result, err
		}
		amount, err := decodeNumber(c.owner.getClient(0).Query(ctx, c.owner.getFunction("sumScan"), c.owner.makeRange(0, 1)))
		return result, cmp.Or(err, checkIncrements(c.calls, amount), checkReplies())
	}
}

// IncrementRow is the Load that increments one row.
func IncrementRow(ctx context.Context, cluster Cluster, rate float64, duration time.Duration) (func() (Result, error), error) {
	c, err := startContention(ctx, cluster)
	if err != nil {
		return nil, err
	}
	runPoissonProcess(ctx, rate, duration, func(index int, scheduledAt time.Time) {
		c.send(c.callers[index%RacerCount], "increment", c.owner.makeRange(0, 1), scheduledAt)
	})
	return c.makeFinisher(ctx, func() error { return nil }), nil
}

// RaceForRows is the Load in which all callers try to insert the same new row at once, and the winner increments a shared row.
func RaceForRows(ctx context.Context, cluster Cluster, rate float64, duration time.Duration) (func() (Result, error), error) {
	c, err := startContention(ctx, cluster)
	if err != nil {
		return nil, err
	}
	runPoissonProcess(ctx, rate, duration, func(index int, scheduledAt time.Time) {
		for _, caller := range c.callers {
			c.send(caller, "race", c.owner.makeRange(1+index, 1), scheduledAt)
		}
	})
	return c.makeFinisher(ctx, func() error { return checkRaces(c.calls) }), nil
}

// InsertRows is the Load that inserts rows which nothing reads.
func InsertRows(ctx context.Context, cluster Cluster, rate float64, duration time.Duration) (func() (Result, error), error) {
	caller, err := cluster.Connect(ctx)
	if err != nil {
		return nil, err
	}
	loop := newOpenLoop(ctx)
	runPoissonProcess(ctx, rate, duration, func(index int, scheduledAt time.Time) {
		loop.send(caller, "insert", caller.makeRange(index, 1), scheduledAt)
	})
	end := time.Now()
	return func() (Result, error) { return loop.finish(end, answerTimeout) }, nil
}

// checkIncrements requires that the replies other than 0 are distinct amounts from 2 to finalAmount, in the
// order of their timestamps and of real time. An abandoned call may or may not have committed.
func checkIncrements(calls []*call, finalAmount int) error {
	increments := slices.DeleteFunc(slices.Clone(calls), func(c *call) bool { return c.reply == 0 })
	slices.SortFunc(increments, func(a, b *call) int { return cmp.Compare(a.reply, b.reply) })
	previous, lastSentAt := &call{reply: 1}, time.Time{}
	for _, current := range increments {
		if current.reply <= previous.reply || current.timestamp < previous.timestamp || current.answeredAt.Before(lastSentAt) {
			return fmt.Errorf("%w: the amount %d at timestamp %d cannot follow the amount %d at timestamp %d",
				ErrWrongResult, current.reply, current.timestamp, previous.reply, previous.timestamp)
		}
		if previous = current; current.sentAt.After(lastSentAt) {
			lastSentAt = current.sentAt
		}
	}
	if maxAmount := 1 + len(increments) + countAbandoned(calls); finalAmount < previous.reply || finalAmount > maxAmount {
		return fmt.Errorf("%w: the final amount is %d; expected from %d to %d", ErrWrongResult, finalAmount, previous.reply, maxAmount)
	}
	return nil
}

func countAbandoned(calls []*call) (count int) {
	for _, call := range calls {
		if call.timestamp == 0 {
			count++
		}
	}
	return count
}

// checkRaces requires one winner among each RacerCount successive calls.
func checkRaces(calls []*call) error {
	for race := range slices.Chunk(calls, RacerCount) {
		winnerCount := len(slices.DeleteFunc(slices.Clone(race), func(c *call) bool { return c.reply == 0 }))
		if winnerCount > 1 || winnerCount+countAbandoned(race) == 0 {
			return fmt.Errorf("%w: a race had %d winners", ErrWrongResult, winnerCount)
		}
	}
	return nil
}
