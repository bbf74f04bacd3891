package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/budget"
)

func TestQueriesAreRefusedBeforeTheirRepliesEndTheConnection(t *testing.T) {
	const valueBytes = 512 << 10
	const queryCount = 3 * maxQueuedBytes / valueBytes / 2
	s := startServer(t, newStore())
	s.write("a", `"`+strings.Repeat("x", valueBytes)+`"`)
	slow := s.dial()
	for index := range queryCount {
		slow.send(fmt.Sprintf(`{"type":"query","id":%d,"function":"keys:get","args":{"key":"a"}}`, index+1))
	}
	slow.send(formatSubscribe(queryCount+1, "keys:get", "b"))
	waitUntil(t, func() bool { // the server reads lines in order
		current := s.limits.getServerUsage()
		return s.countDisconnections("slow_reader") > 0 || current[resourceSubscriptions] == 1 && current[resourceRequests] == 0
	})
	require.Zero(t, s.countDisconnections("slow_reader"))
	slow.expectRepliesAndRefusals(queryCount)
}

func TestQueriesAreRefusedBeforeTheirRepliesExceedTheConnectionsMemory(t *testing.T) {
	s := startSmallServer(t)
	// All queries are admitted before the first reply, since a connection at its memory limit refuses new ones.
	const queryCount = 200
	slow, resume := s.dial(), s.stallKeyA()
	for index := range queryCount {
		slow.send(fmt.Sprintf(`{"type":"query","id":%d,%s}`, index+1, formatCopy(0)))
	}
	s.waitForUsage(usage{resourceConnections: 1, resourceRequests: queryCount})
	resume()
	waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceRequests] == 0 })
	require.Zero(t, s.countDisconnections(string(errorcode.Overloaded)))
	replyCount := slow.expectRepliesAndRefusals(queryCount)
	require.Less(t, replyCount*testValueBytes, testBudgetBytes/2, "the connection's memory and its socket hold the unread replies")
}

func TestLargeRepliesOfMutationsAreWithheldBeforeTheyEndTheConnection(t *testing.T) {
	// The first batch fits in the admission window, and the others follow one at a time. One that waits for 2 s would be refused.
	const batchSize = 96
	for name, test := range map[string]struct{ budgetBytes, mutationCount int }{
		"unsent bytes":             {budget.DefaultLimitBytes, 3 * maxQueuedBytes / testValueBytes / 2},
		"memory of the connection": {testBudgetBytes, batchSize},
	} {
		t.Run(name, func(t *testing.T) {
			budgetBytes, mutationCount := test.budgetBytes, test.mutationCount
			s := startServer(t, newStore(), func(g *Gateway) {
				g.config.Memory = budget.New(budgetBytes)
				g.timeouts.Request, g.timeouts.Write, g.timeouts.Silence = time.Hour, time.Hour, time.Hour
			})
			s.write("a", formatLargeValue(0))
			// The first batch is admitted before the first reply, since a connection at its memory limit refuses new ones.
			slow, resume := s.dial(), s.stallKeyA()
			requests := map[uint64]string{}
			for index := range uint64(mutationCount) {
				requests[index+1] = fmt.Sprintf(`{"type":"mutation","id":%d,"function":"keys:getInMutation","args":{"key":"a"},"requestId":%q}`, index+1, uuid.Must(uuid.NewV7()))
				previousLoadCount := s.programLoadCount.Load()
				slow.send(requests[index+1])
				waitUntil(t, func() bool { return s.programLoadCount.Load() > previousLoadCount })
				if index+1 == batchSize {
					s.waitForUsage(usage{resourceConnections: 1, resourceRequests: batchSize})
					resume()
				}
				if index+1 >= batchSize {
					waitUntil(t, func() bool { return s.limits.getServerUsage()[resourceRequests] == 0 })
				}
			}
			require.Zero(t, s.countDisconnections(string(errorcode.Overloaded))+s.countDisconnections("slow_reader"))

			var withheldID uint64
			replyCount := 0
			for answerCount := 0; answerCount < mutationCount; {
				response, err := slow.receive()
				require.NoError(t, err)
				switch response.Type {
				case protocol.TypeReply:
					answerCount, replyCount = answerCount+1, replyCount+1
				case protocol.TypeError:
					require.True(t, response.Error.IsRetryable)
					if answerCount++; strings.Contains(response.Error.Message, "unsent replies") {
						require.Equal(t, errorcode.OutcomeUnknown, response.Error.Code)
						withheldID = response.ID
					}
				}
			}
			require.Less(t, replyCount*testValueBytes, min(maxQueuedBytes, budgetBytes/2), "the connection's memory and its socket hold the unread replies")
			require.NotZero(t, withheldID)
			slow.send(requests[withheldID])
			slow.expectReply(int(withheldID), formatLargeValue(0))
		})
	}
}

// No unsent output precedes the reply, so the client cannot make room by reading.
func TestReplyThatExceedsTheFreeMemoryEndsItsConnection(t *testing.T) {
	s := startSmallServer(t)
	socket, resume := s.dial(), s.stallKeyA()
	socket.send(fmt.Sprintf(`{"type":"mutation","id":1,"function":"keys:getInMutation","args":{"key":"a"},"requestId":%q}`, uuid.Must(uuid.NewV7())))
	s.waitForUsage(usage{resourceConnections: 1, resourceRequests: 1})
	for index := 0; s.config.Memory.GetFreeBytes() > testValueBytes; index++ {
		account, charge := new(budget.Account), new(budget.Charge)
		account.Open(s.config.Memory, budget.CallerKey{Name: fmt.Sprint(index)})
		defer account.Close()
		require.Nil(t, account.Resize(charge, testValueBytes/8, budget.ForUpdate))
		defer account.Release(charge)
	}
	resume()
	waitUntil(t, func() bool { return s.countDisconnections(string(errorcode.Overloaded)) == 1 })
	s.waitForUsage(usage{})
}

func TestQueryThatOutlastsABlockedConnectionLeavesNoCharge(t *testing.T) {
	s := startServer(t, newStore())
	socket := queueReplies(s, 10)
	resume := s.store.StallSpan(kv.Span{Start: getStorageKey("stalled")})
	s.write("other", "1") // moves the snapshot past the frontier of the span
	socket.send(`{"type":"query","id":100,"function":"keys:get","args":{"key":"stalled"}}`)
	socket.send(formatSubscribe(101, "keys:get", "b")) // the server reads lines in order
	waitUntil(t, func() bool {
		current := s.limits.getServerUsage()
		return current[resourceSubscriptions] == 2 && current[resourceRequests] == 1
	})
	c := s.registry.listConnections()[0]
	require.NoError(t, socket.Close())
	s.waitForUsage(usage{resourceRequests: 1})
	resume()
	s.waitForUsage(usage{})
	c.mutex.Lock() // which the reply holds until it is discarded
	defer c.mutex.Unlock()
	require.Zero(t, c.outputCharge.GetBytes())
}

// expectRepliesAndRefusals reads the answers of queryCount queries, of which some must be retryable refusals.
func (r *rawSocket) expectRepliesAndRefusals(queryCount int) (replyCount int) {
	t, refusalCount := r.t, 0
	for replyCount+refusalCount < queryCount {
		response, err := r.receive()
		require.NoError(t, err)
		switch response.Type {
		case protocol.TypeReply:
			replyCount++
		case protocol.TypeError:
			require.Equal(t, errorcode.Overloaded, response.Error.Code)
			require.Zero(t, response.Timestamp, "a client does not retry an error with a timestamp")
			refusalCount++
		}
	}
	require.Positive(t, replyCount)
	require.Positive(t, refusalCount)
	return replyCount
}
