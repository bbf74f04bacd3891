package kvclient

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

func TestValueOfAnOwnCommitNeedsNoRequest(t *testing.T) {
	const intentTimestamp, answerDelay = 50, 10 * time.Millisecond
	committed := newState(wire.TransactionState_COMMITTED, intentTimestamp)
	for name, test := range map[string]struct {
		answer            *wire.Message
		intentDelay       time.Duration
		isOwn             bool
		maxFetchDelay     time.Duration
		isCommitOnOwnTask bool
	}{
		"intent before the answer":    {answer: committed, isOwn: true},
		"intent after the answer":     {answer: committed, isOwn: true, intentDelay: 3 * answerDelay},
		"blocking commit":             {answer: committed, isOwn: true, isCommitOnOwnTask: true},
		"commit at another timestamp": {answer: newState(wire.TransactionState_COMMITTED, intentTimestamp+1)},
		"earlier commit":              {answer: newState(wire.TransactionState_COMMITTED, intentTimestamp-1), intentDelay: 3 * answerDelay},
		"conflict":                    {answer: newFailure(wire.Failure_CONFLICT, true)},
		"no answer":                   {maxFetchDelay: maxOwnCommitWait + 2*tickInterval},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				key, followIDs := []byte("a"), make(chan uint64, 1000)
				node := &scriptedNode{delay: answerDelay, answer: func(message *wire.Message) *wire.Message {
					switch {
					case message.GetFollowIntents() != nil:
						followIDs <- message.RequestId
					case message.GetChanges() != nil:
						commit := &wire.Commit{Stamp: &wire.Stamp{Timestamp: intentTimestamp}, Writes: kv.PackPairs([]kv.Pair{{Key: key, Value: []byte("fetched")}})}
						return &wire.Message{Body: &wire.Message_ChangesReply{ChangesReply: &wire.ChangesReply{Commits: []*wire.Commit{commit}}}}
					case message.GetPrepare() != nil:
						return test.answer.CloneVT()
					}
					return nil
				}}
				client, values := startScriptedClient(t, node), make(chan kv.FetchedValue, 10)
				client.Follow(1, func(update *kv.FeedUpdate) {
					for _, intent := range update.Intents {
						update.FetchValue(intent)
					}
					for _, fetched := range update.Values {
						values <- fetched
					}
				})
				time.Sleep(tickInterval)

				transaction := &kv.Transaction{Writes: []kv.Pair{{Key: key, Value: []byte("own")}}}
				if test.isCommitOnOwnTask {
					go func() { _, _ = client.Commit(transaction, testTimeout) }()
				} else {
					client.StartCommit(transaction, testTimeout, func(kv.CommitResult, error) {})
					client.Flush()
				}
				time.Sleep(time.Millisecond + test.intentDelay)
				intents := kv.PackedIntents(nil).Append(intentTimestamp, kv.PackedSpans(nil).Append(kv.Span{Start: key}))
				frame := &wire.IntentFrame{From: 1, To: &wire.FencedStamp{Timestamp: intentTimestamp + 1}, Intents: intents}
				node.handler("node", &wire.Envelope{Messages: []*wire.Message{{RequestId: <-followIDs, Body: &wire.Message_IntentFrame{IntentFrame: frame}}}})
				time.Sleep(cmp.Or(test.maxFetchDelay, answerDelay) + 2*answerDelay)

				require.Len(t, values, 1)
				require.Equal(t, map[bool]string{true: "own", false: "fetched"}[test.isOwn], string((<-values).Value))
				time.Sleep(testTimeout)
				require.Empty(t, values)
				node.mutex.Lock()
				defer node.mutex.Unlock()
				require.Equal(t, !test.isOwn, slices.ContainsFunc(node.received, isChanges))
				client.mutex.Lock()
				defer client.mutex.Unlock()
				require.Empty(t, client.ownCommits.byKeyHash)
				require.Empty(t, client.ownCommits.finished)
			})
		})
	}
}
