package shapes

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/readset/readset/internal/tools/bench/itemapp"
)

// shape is a use of the database that differs from the dispatch workload.
type shape struct {
	name      string
	usualSize int
	run       func(*trial) error
	// The cache sizes are flag values; "" is the default.
	serverCacheSize, blockCacheSize string
}

var allShapes = []shape{
	{name: "scan", usualSize: 5000, run: makeReadShape("sumScan")},
	{name: "index-scan", usualSize: 5000, run: makeReadShape("sumIndex")},
	{name: "chain", usualSize: 1000, run: makeReadShape("sumChain")},
	{name: "large-result", usualSize: 2000, run: makeReadShape("list")},
	{name: "large-transaction", usualSize: 10_000, run: runLargeTransaction},
	{name: "random-keys", usualSize: 500, run: runRandomKeys},
	{name: "contended-row", usualSize: maxConcurrency / 10, run: runContendedRow},
	{name: "subscription-churn", usualSize: 1000, run: runSubscriptionChurn},
	{name: "small-cache", usualSize: 10_000, run: runSmallCache, serverCacheSize: "1MiB"},
	{name: "uncached-scan", usualSize: 5000, run: makeReadShape("sumIndex"), serverCacheSize: "1MiB"},
	{name: "small-block-cache", usualSize: 20_000, run: runRandomReads, serverCacheSize: "1MiB", blockCacheSize: "1MiB"},
	{name: "queue", usualSize: 10_000, run: runQueue},
}

// ListShapeNames returns the values of Options.Shapes.
func ListShapeNames() (names []string) {
	for _, s := range allShapes {
		names = append(names, s.name)
	}
	return names
}

// makeReadShape subscribes to a query of all rows, and changes one row at a time.
func makeReadShape(queryName string) func(*trial) error {
	return func(t *trial) error {
		if err := t.load(t.rows); err != nil {
			return err
		}
		// Decoding a large value takes longer than receiving it, so values are checked afterwards.
		var s subscription
		values := make([]json.RawMessage, 1)
		if err := t.measure("first result", 1, func() (err error) {
			s, values[0], err = t.subscribe(queryName, t.rows)
			return err
		}); err != nil {
			return err
		}
		defer s.Close()
		changeCount := min(20, t.rows.Count)
		err := t.repeat("change one row", changeCount, 1, func(index int) error {
			value, err := t.pushChange(s, "increment", t.rows.Slice(index*(t.rows.Count/changeCount), 1), 2)
			values = append(values, value)
			return err
		})
		for index, value := range values {
			err = cmp.Or(err, checkSum(value, t.rows.Count+index))
		}
		return err
	}
}

// runLargeTransaction writes all rows in one mutation, while another client changes a row of its own.
func runLargeTransaction(t *trial) error {
	other := itemapp.Range{Group: t.rows.Group + "-other", Count: 1}
	if err := t.load(other); err != nil {
		return err
	}
	s, _, err := t.subscribe("sumScan", other)
	if err != nil {
		return err
	}
	defer s.Close()
	var longestDelay time.Duration
	stopBystander := startLoop(1, func(_, index int) error {
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		value, err := t.pushChange(s, "increment", other, index+2)
		longestDelay = max(longestDelay, time.Since(startTime))
		return cmp.Or(err, checkSum(value, index+2))
	})
	count := t.rows.Count
	err = t.measureMutation("insert", t.rows, count, count)
	if err == nil {
		err = t.measureMutation("increment", t.rows, 2*count, 2*count)
	}
	if err == nil {
		err = t.measureMutation("remove", t.rows, count, 0)
	}
	err = errors.Join(err, stopBystander())
	t.measurements = append(t.measurements, Measurement{Step: "slowest push of a bystander", Size: count, Ms: 1000 * longestDelay.Seconds()})
	return err
}

// measureMutation measures one mutation, and checks its reply and the sum of its rows afterwards.
func (t *trial) measureMutation(name string, rows itemapp.Range, expectedReply, expectedSum int) error {
	if err := t.measure(name, 1, func() error {
		_, err := t.mutate(name, rows, expectedReply)
		return err
	}); err != nil {
		return err
	}
	return t.query("sumIndex", rows, expectedSum)
}

// runRandomKeys inserts rows whose keys lie scattered among 50 times as many others.
func runRandomKeys(t *trial) error {
	t.rows.IsScattered = true
	if err := t.load(t.rows.Slice(t.rows.Count, 50*t.rows.Count)); err != nil {
		return err
	}
	return t.measureMutation("insert", t.rows, t.rows.Count, t.rows.Count)
}

// runContendedRow increments one row from all servers at once: first alone, then beside enough other
// commits to make the storage nodes work in batches.
func runContendedRow(t *trial) error {
	const otherCount = 200
	if err := t.load(t.rows.Slice(0, 2+otherCount)); err != nil {
		return err
	}
	if err := t.measureIncrements("increment", t.rows.Slice(0, 1)); err != nil {
		return err
	}
	stopOthers := startLoop(otherCount, func(worker, index int) error {
		time.Sleep(rand.N(100 * time.Millisecond))
		_, err := t.mutate("increment", t.rows.Slice(2+worker, 1), index+2)
		return err
	})
	return errors.Join(t.measureIncrements("increment under load", t.rows.Slice(1, 1)), stopOthers())
}

func (t *trial) measureIncrements(step string, row itemapp.Range) error {
	var replies sync.Map
	if err := t.repeat(step, t.rows.Count, t.rows.Count, func(index int) error {
		result, err := t.servers[index%len(t.servers)].Mutate(t.ctx, t.language+":increment", row)
		if err != nil {
			return err
		}
		if _, isRepeated := replies.LoadOrStore(string(result.Value), true); isRepeated {
			return fmt.Errorf("wrong result: two increments returned %s", result.Value)
		}
		return nil
	}); err != nil {
		return err
	}
	return t.query("sumScan", row, 1+t.rows.Count)
}

const (
	pageRowCount     = 50
	usualConcurrency = 32
)

// runSubscriptionChurn opens different subscriptions, and closes each after its first result.
func runSubscriptionChurn(t *trial) error {
	if err := t.load(t.rows.Slice(0, t.rows.Count+pageRowCount)); err != nil {
		return err
	}
	return t.repeat("subscribe and close", t.rows.Count, usualConcurrency, func(index int) error {
		s, value, err := t.subscribe("sumIndex", t.rows.Slice(index, pageRowCount))
		if err != nil {
			return err
		}
		s.Close()
		return checkSum(value, pageRowCount)
	})
}

// runSmallCache subscribes to each page of the rows, and changes one row of each.
func runSmallCache(t *trial) error {
	if err := t.load(t.rows); err != nil {
		return err
	}
	subscriptions := make([]subscription, t.rows.Count/pageRowCount)
	defer func() {
		for _, s := range subscriptions {
			if s != nil {
				s.Close()
			}
		}
	}()
	if err := t.repeat("subscribe", len(subscriptions), usualConcurrency, func(index int) error {
		s, value, err := t.subscribe("sumIndex", t.rows.Slice(index*pageRowCount, pageRowCount))
		if err != nil {
			return err
		}
		subscriptions[index] = s
		return checkSum(value, pageRowCount)
	}); err != nil {
		return err
	}
	return t.repeat("change one row", len(subscriptions), usualConcurrency, func(index int) error {
		value, err := t.pushChange(subscriptions[index], "increment", t.rows.Slice(index*pageRowCount, 1), 2)
		if err != nil {
			return err
		}
		return checkSum(value, pageRowCount+1)
	})
}

// runRandomReads reads pages whose rows are scattered over the table.
func runRandomReads(t *trial) error {
	t.rows.IsScattered = true
	if err := t.load(t.rows); err != nil {
		return err
	}
	return t.repeat("read "+strconv.Itoa(pageRowCount)+" rows", t.rows.Count/pageRowCount, usualConcurrency, func(index int) error {
		return t.query("sumIndex", t.rows.Slice(index*pageRowCount, pageRowCount), pageRowCount)
	})
}

// runQueue passes all rows through a queue whose head has a subscriber. The deleted rows then precede
// the head until garbage collection.
func runQueue(t *trial) error {
	const batchSize = 100
	head := t.rows.Slice(0, 10)
	if err := t.load(t.rows.Slice(0, batchSize)); err != nil {
		return err
	}
	s, _, err := t.subscribe("list", head)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := t.repeat("add and remove 100 rows", t.rows.Count/batchSize, 1, func(index int) error {
		if err := t.load(t.rows.Slice((index+1)*batchSize, batchSize)); err != nil {
			return err
		}
		value, err := t.pushChange(s, "remove", t.rows.Slice(index*batchSize, batchSize), batchSize)
		if err != nil {
			return err
		}
		var rows []itemapp.Item
		if err := json.Unmarshal(value, &rows); err != nil || len(rows) != head.Count || rows[0].Rank != (index+1)*batchSize {
			return fmt.Errorf("wrong result: after %d removals, the head is %.100s", (index+1)*batchSize, value)
		}
		return nil
	}); err != nil {
		return err
	}
	return t.measure("read the head uncached", 1, func() error { return t.query("sumIndex", head, head.Count) })
}
