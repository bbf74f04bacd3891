package scheduler

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// referenceSnapshot reads the store directly.
type referenceSnapshot struct {
	store kv.Store
	at    kv.Stamp
}

func (s referenceSnapshot) GetClock() *function.Clock {
	return &function.Clock{Timestamp: s.at.Timestamp}
}

func (s referenceSnapshot) PrefetchRanges([]kv.Span, bool, int) error { return nil }
func (s referenceSnapshot) ReserveMemory(int) error                   { return nil }

func (s referenceSnapshot) Prefetch([][]byte) error { return nil }

func (s referenceSnapshot) Get(key []byte) (value []byte, err error) {
	err = s.Scan(kv.Span{Start: key}, false, 0, func(_, found []byte) bool {
		value = found
		return false
	})
	return value, err
}

func (s referenceSnapshot) GetBeforeWrite(key []byte) ([]byte, error) { return s.Get(key) }

func (s referenceSnapshot) Scan(span kv.Span, reverse bool, _ int, visit func(key, value []byte) bool) error {
	results, err := s.store.Read(s.at, []kv.ReadRange{{Span: span, Reverse: reverse}}, 0)
	for index := 0; err == nil && index < len(results[0].Pairs) && visit(results[0].Pairs[index].Key, results[0].Pairs[index].Value); {
		index++
	}
	return err
}

// getPersonalValue reads a claim only while the value is odd.
func getPersonalValue(call *function.Call) (function.Outcome, error) {
	outcome, err := getValue(call)
	if number, _ := strconv.Atoi(string(outcome.Value)); number%2 == 1 {
		outcome.Value, outcome.ClaimsRead = []byte(string(outcome.Value)+call.Identity["sub"]), []string{"sub"}
	}
	return outcome, err
}

var historyQueries = map[string]func(*function.Call) (function.Outcome, error){"get": getValue, "list": listValues, "personal": getPersonalValue}

// client is a subscription, or a group if it has several requests.
type client struct {
	*recorder
	requests      []Request
	close, detach func()
	isClosed      bool
	startedAt     kv.Timestamp
}

func (c *client) computeEvent(f *fixture, label kv.Timestamp) string {
	var values []string
	for _, request := range c.requests {
		call := function.Call{Arguments: request.Arguments, Identity: request.Identity, Snapshot: referenceSnapshot{f.store, kv.Stamp{Timestamp: label}}}
		outcome, err := historyQueries[request.Function](&call)
		require.NoError(f.t, err)
		values = append(values, formatResult(&Result{Value: outcome.Value, Thrown: outcome.Thrown}))
	}
	return strings.Join(values, "|")
}

func startClient(f *fixture, random *rand.Rand) *client {
	c := &client{recorder: &recorder{t: f.t}, startedAt: f.store.GetNewestStamp().Timestamp}
	for range max(1, random.IntN(6)-2) {
		request := newRequest([]string{"get", "personal"}[random.IntN(2)], fmt.Sprint("k", random.IntN(8)))
		if random.IntN(4) == 0 {
			request = newRequest("list", "k")
		}
		request.Identity = function.Identity{"sub": fmt.Sprint("u", random.IntN(3))}
		request.IsResumed = c.startedAt%2 == 0
		c.requests = append(c.requests, request)
	}
	if len(c.requests) == 1 {
		subscription, err := f.Subscribe(c.requests[0], c.recorder)
		require.NoError(f.t, err)
		c.close, c.detach = subscription.Close, subscription.Detach
	} else {
		group, err := f.SubscribeGroup(c.requests, c.recorder)
		require.NoError(f.t, err)
		c.close, c.detach = group.Close, group.Detach
	}
	return c
}

// Every result of a random history is exact at its label, and no commit is missed at its end.
func TestRandomHistories(t *testing.T) { checkRandomHistories(t, false) }

func TestRandomHistoriesWithDetachedQueries(t *testing.T) { checkRandomHistories(t, true) }

// checkRandomHistories with losesSockets detaches up to eight of the newest clients at a time, so that most queries have no members.
func checkRandomHistories(t *testing.T, losesSockets bool) {
	for seed := range uint64(30) {
		runFixture(t, func(t *testing.T, f *fixture) {
			for name, body := range historyQueries {
				f.program[name] = &functiontest.Function{Body: func(call *function.Call) (function.Outcome, error) {
					defer time.Sleep(time.Duration(rand.IntN(3)) * 100 * time.Microsecond)
					return body(call)
				}}
			}
			random := rand.New(rand.NewPCG(seed, 0))
			f.store.frontierDelay.Store(int64(seed%3) * int64(time.Millisecond))
			f.store.stampDelay.Store(int64(seed%2) * int64(3*time.Millisecond))
			var clients []*client
			for step := range 600 {
				switch action := random.IntN(100); {
				case action < 40:
					value := []string{"", "throw", fmt.Sprint("->k", random.IntN(8)), strconv.Itoa(step), strconv.Itoa(step)}[random.IntN(5)]
					f.commit(fmt.Sprint("k", random.IntN(8)), value)
				case action < 52:
					clients = append(clients, startClient(f, random))
				case action < 60 && losesSockets:
					for _, lost := range clients[max(0, len(clients)-random.IntN(9)):] {
						lost.detach()
						lost.isClosed = true
					}
				case action < 60 && len(clients) > 0:
					closed := clients[random.IntN(len(clients))]
					closed.close()
					closed.isClosed = true
				case action < 63:
					f.store.PauseFeed()
				case action < 73:
					f.store.ResumeFeed()
				case action < 74:
					f.store.ResetFeed()
				case action < 75:
					time.Sleep(time.Duration(random.IntN(4)) * time.Second)
				default:
					time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
				}
			}
			f.store.ResumeFeed()
			sleepFor(2 * time.Second)
			runCount := f.program["get"].RunCount.Load()
			var eventCounts []int
			for _, c := range clients {
				eventCounts = append(eventCounts, len(c.getEvents()))
			}
			sleepFor(time.Minute)
			require.Equal(t, runCount, f.program["get"].RunCount.Load(), "seed %d: runs without commits", seed)

			for clientIndex, c := range clients {
				require.Len(t, c.getEvents(), eventCounts[clientIndex], "seed %d: events without commits", seed)
				for index, label := range c.labels {
					if label != 0 {
						require.Greater(t, label, c.startedAt, "seed %d", seed)
						require.Equal(t, c.computeEvent(f, label), c.getEvents()[index], "seed %d: %+v", seed, c.requests)
					}
				}
				if !c.isClosed {
					require.NotEmpty(t, c.getEvents(), "seed %d", seed)
					require.Equal(t, c.computeEvent(f, f.store.GetNewestStamp().Timestamp), c.getEvents()[len(c.getEvents())-1], "seed %d: %+v", seed, c.requests)
				}
				c.close()
			}
			sleepFor(0)
			summary := f.GetSummary()
			require.Zero(t, summary.SubscriptionCount+summary.QueryCount+summary.SubscriptionIntervalCount+summary.DistinctIntervalCount)
		})
	}
}
