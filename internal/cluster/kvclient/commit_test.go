package kvclient

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/wire"
)

const (
	leftRegionID, rightRegionID = 2, 3
	testTimeout                 = 20 * time.Second
)

// scriptedNode is a transport with one storage node behind it, which leads two regions that meet at
// key "m". It answers the messages of transactions as a test tells it to.
type scriptedNode struct {
	handler func(string, *wire.Envelope)

	mutex    sync.Mutex
	answer   func(*wire.Message) *wire.Message // nil for no answer
	delay    time.Duration                     // of those answers
	isDown   bool
	received []*wire.Message // Prepare, QueryTransaction and Resolve
}

func (n *scriptedNode) Listen(handler func(string, *wire.Envelope)) { n.handler = handler }
func (*scriptedNode) IsReceiving(string) bool                       { return false }
func (*scriptedNode) Reset(string)                                  {}
func (*scriptedNode) Close() error                                  { return nil }

func (n *scriptedNode) Send(_ string, envelope *wire.Envelope) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDown {
		return
	}
	time.AfterFunc(time.Millisecond, func() { n.handler("node", &wire.Envelope{Echo: envelope.Sequence}) })
	for _, message := range envelope.CloneVT().Messages {
		reply, delay := n.processMessage(message)
		if reply != nil {
			reply.RequestId = message.RequestId
			time.AfterFunc(delay+time.Millisecond, func() { n.handler("node", &wire.Envelope{Messages: []*wire.Message{reply}}) })
		}
	}
}

func (n *scriptedNode) processMessage(message *wire.Message) (*wire.Message, time.Duration) {
	switch message.Body.(type) {
	case *wire.Message_ClusterInfoRequest:
		info := &wire.ClusterInfo{ClusterId: 1, IsFormed: true, Stores: []*wire.StoreRecord{{Id: 1, Address: "node"}}}
		return &wire.Message{Body: &wire.Message_ClusterInfo{ClusterInfo: info}}, 0
	case *wire.Message_WatchRoutes:
		if message.GetWatchRoutes().BootId != 0 {
			return nil, 0
		}
		return &wire.Message{Body: &wire.Message_Routes{Routes: &wire.Routes{BootId: 1, StoreId: 1, Routes: []*wire.Route{
			{Region: &wire.Region{Id: leftRegionID, Start: kv.KeySpace.Start, End: []byte("m")}},
			{Region: &wire.Region{Id: rightRegionID, Start: []byte("m"), End: kv.KeySpace.End}},
		}}}}, 0
	}
	if n.received = append(n.received, message); message.GetResolve() != nil {
		return nil, 0
	}
	return n.answer(message), n.delay
}

// listResolves returns the commit timestamp that each region was told.
func (n *scriptedNode) listResolves() map[uint64]kv.Timestamp {
	synctest.Wait() // another task may still be flushing the outbox
	n.mutex.Lock()
	defer n.mutex.Unlock()
	resolves := map[uint64]kv.Timestamp{}
	for _, message := range n.received {
		if resolve := message.GetResolve(); resolve != nil {
			resolves[resolve.RegionId] = resolve.CommitTimestamp
		}
	}
	return resolves
}

func startScriptedClient(t *testing.T, node *scriptedNode) *Client {
	system := host.NewSystem()
	client := New(system, mesh.New(system, node, mesh.Options{Address: "client"}), Options{Seeds: []string{"node"}})
	t.Cleanup(client.Close)
	return client
}

func commitKeys(client *Client, keys ...string) (kv.CommitResult, error) {
	return client.Commit(newTransaction(keys...), testTimeout)
}

// startCommitOfKeys is commitKeys through StartCommit, on a client that knows its routes.
func startCommitOfKeys(client *Client, keys ...string) (result kv.CommitResult, err error) {
	_, _ = client.Reserve(newTransaction(), 0, 0)
	time.Sleep(time.Second)
	isDone := make(chan struct{})
	client.StartCommit(newTransaction(keys...), testTimeout, func(doneResult kv.CommitResult, doneError error) {
		result, err = doneResult, doneError
		close(isDone)
	})
	client.Flush()
	<-isDone
	synctest.Wait()
	return result, err
}

func newTransaction(keys ...string) *kv.Transaction {
	transaction := &kv.Transaction{}
	for _, key := range keys {
		transaction.Writes = append(transaction.Writes, kv.Pair{Key: []byte(key), Value: []byte("v")})
	}
	return transaction
}

func newState(state wire.TransactionState_State, timestamp kv.Timestamp) *wire.Message {
	return &wire.Message{Body: &wire.Message_TransactionState{TransactionState: &wire.TransactionState{State: state, Timestamp: timestamp}}}
}

func newFailure(code wire.Failure_Code, isFinal bool) *wire.Message {
	return &wire.Message{Body: &wire.Message_Failure{Failure: &wire.Failure{Code: code, IsFinal: isFinal}}}
}

func TestCoordinatorDecidesOnlyWhatTheAnswersProve(t *testing.T) {
	type resolves = map[uint64]kv.Timestamp
	prepared := newState(wire.TransactionState_PREPARED, 20)
	duplicate := newState(wire.TransactionState_DUPLICATE, 0)
	duplicate.GetTransactionState().Duplicates = []*wire.CommittedRequest{{Hash: []byte{1}, TimeMillis: 2, Timestamp: 5, Reply: []byte("r")}}
	success, failure := kv.CommitResult{Timestamp: 20}, kv.CommitResult{}
	found := kv.CommitResult{Duplicates: []kv.CommittedRequest{{Hash: [16]byte{1}, TimeMillis: 2, Timestamp: 5, Reply: []byte("r")}}}
	committed, aborted := resolves{leftRegionID: 20, rightRegionID: 20}, resolves{leftRegionID: 0}
	// The left region always prepares, at 10. These are the answers of the right one.
	for name, test := range map[string]struct {
		toPrepare, toQuery *wire.Message
		result             kv.CommitResult
		err                error
		resolves           resolves
	}{
		"both prepare":          {prepared, nil, success, nil, committed},
		"final refusal":         {newFailure(wire.Failure_CONFLICT, true), nil, failure, kv.ErrConflict, aborted},
		"existing key":          {newFailure(wire.Failure_KEY_EXISTS, true), nil, failure, kv.ErrKeyExists, aborted},
		"duplicate request":     {duplicate, nil, found, nil, aborted},
		"lost answer":           {nil, prepared, success, nil, committed},
		"lost prepare":          {nil, newState(wire.TransactionState_ABORTED, 0), failure, kv.ErrConflict, aborted},
		"deposed leader":        {newFailure(wire.Failure_NOT_LEADER, false), prepared, success, nil, committed},
		"refusal that may pass": {newFailure(wire.Failure_OVERLOADED, false), prepared, success, nil, committed},
		"already recovered":     {nil, newState(wire.TransactionState_COMMITTED, 20), success, nil, resolves{leftRegionID: 20}},
		"record expired":        {nil, newState(wire.TransactionState_TOO_OLD, 0), failure, kv.ErrOutcomeUnknown, resolves{}},
		"silence":               {nil, nil, failure, kv.ErrOutcomeUnknown, resolves{}},
	} {
		for _, commit := range []func(*Client, ...string) (kv.CommitResult, error){commitKeys, startCommitOfKeys} {
			synctest.Test(t, func(t *testing.T) {
				node := &scriptedNode{answer: func(message *wire.Message) *wire.Message {
					switch message.GetPrepare().GetRegionId() {
					case leftRegionID:
						return newState(wire.TransactionState_PREPARED, 10)
					case rightRegionID:
						return test.toPrepare.CloneVT()
					}
					return test.toQuery.CloneVT()
				}}
				result, err := commit(startScriptedClient(t, node), "a", "z")
				require.ErrorIs(t, err, test.err, name)
				require.Equal(t, test.result, result, name)
				require.Equal(t, test.resolves, node.listResolves(), name)
			})
		}
	}
}

func TestMisroutedTransactionIsSentAgainUnderANewID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &scriptedNode{}
		node.answer = func(*wire.Message) *wire.Message {
			if len(node.received) == 1 {
				return newFailure(wire.Failure_WRONG_REGION, true)
			}
			return newState(wire.TransactionState_COMMITTED, 7)
		}
		result, err := commitKeys(startScriptedClient(t, node), "z")
		require.NoError(t, err)
		require.Equal(t, kv.CommitResult{Timestamp: 7}, result)
		require.Len(t, node.received, 2)
		require.NotEqual(t, node.received[0].GetPrepare().Id.Nonce, node.received[1].GetPrepare().Id.Nonce)
	})
}

func TestDeadLeaderEndsACommitBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &scriptedNode{}
		node.answer = func(*wire.Message) *wire.Message {
			node.isDown = true
			return nil
		}
		client, startTime := startScriptedClient(t, node), time.Now()
		_, err := commitKeys(client, "a")
		require.ErrorIs(t, err, kv.ErrOutcomeUnknown)
		require.Less(t, time.Since(startTime), prepareTimeout)

		// The next transaction is not sent, so its outcome is known.
		_, err = commitKeys(client, "a")
		require.ErrorIs(t, err, kv.ErrUnavailable)
		require.ErrorContains(t, err, "region 2 has no reachable leader")
	})
}

func TestPrepareTimeoutAdaptsToASlowLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &scriptedNode{delay: 3 * prepareTimeout}
		node.answer = func(*wire.Message) *wire.Message { return newState(wire.TransactionState_COMMITTED, 7) }
		client := startScriptedClient(t, node)
		for attemptCount := 1; attemptCount <= 10; attemptCount++ {
			if _, err := commitKeys(client, "a"); attemptCount <= 2 {
				require.ErrorIs(t, err, kv.ErrOutcomeUnknown)
			} else {
				require.NoError(t, err)
			}
		}
	})
}

// A queue or a path that grows must not make the commits in progress time out, since their retries would lengthen the queue.
func TestPrepareTimeoutFollowsARisingLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &scriptedNode{answer: func(*wire.Message) *wire.Message { return newState(wire.TransactionState_COMMITTED, 7) }}
		client := startScriptedClient(t, node)
		commitWithDelay := func(delay time.Duration) error {
			node.mutex.Lock()
			node.delay = delay
			node.mutex.Unlock()
			_, err := commitKeys(client, "a")
			return err
		}
		for delay := prepareTimeout / 2; delay < 3*prepareTimeout; delay += delay / 2 {
			require.NoError(t, commitWithDelay(delay), "delay %v", delay)
		}
		for range 10 {
			require.NoError(t, commitWithDelay(0))
		}
		require.ErrorIs(t, commitWithDelay(3*prepareTimeout/2), kv.ErrOutcomeUnknown, "the timeout has shrunk again")
	})
}

// A longer timeout would only block others with the locks that the transaction has already.
func TestLargeCommitGetsNoTimeForItsLinkAfterAWaitForLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &scriptedNode{delay: prepareTimeout, answer: func(*wire.Message) *wire.Message { return newFailure(wire.Failure_CONFLICT, true) }}
		client := startScriptedClient(t, node)
		for range 2 {
			_, err := client.Commit(&kv.Transaction{Writes: []kv.Pair{{Key: []byte("a"), Value: make([]byte, 2*maxPartBytes)}}}, testTimeout)
			require.ErrorIs(t, err, kv.ErrConflict)
		}
		require.Len(t, node.received, 2)
		require.Equal(t, node.received[0].GetPrepare().TimeoutMillis, node.received[1].GetPrepare().TimeoutMillis)
		require.Zero(t, node.received[1].GetPrepare().GraceMillis)
	})
}
