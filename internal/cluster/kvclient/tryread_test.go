package kvclient

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// answerFirstRange is a node that answers the first range of each read of its left region, and no read of its right region.
func answerFirstRange(message *wire.Message) *wire.Message {
	if message.GetRead().GetRegionId() != leftRegionID {
		return nil
	}
	pairs := kv.PackPairs([]kv.Pair{{Key: message.GetRead().Ranges[0].Span.Start, Value: []byte("v")}})
	return &wire.Message{Body: &wire.Message_ReadReply{ReadReply: &wire.ReadReply{Results: []*wire.ReadResult{{Pairs: pairs}}}}}
}

// tryReadKeys returns a description of each call of the callback.
func tryReadKeys(client *Client, keys ...string) <-chan string {
	var ranges []kv.ReadRange
	for _, key := range keys {
		ranges = append(ranges, kv.ReadRange{Span: kv.Span{Start: []byte(key)}})
	}
	reports := make(chan string, len(keys))
	client.TryRead(kv.Stamp{Timestamp: 1}, ranges, testTimeout, func(indexes []int, results []kv.ReadResult) {
		report := fmt.Sprint(indexes)
		for _, result := range results {
			report += fmt.Sprintf(" %s=%s", result.Pairs[0].Key, result.Pairs[0].Value)
		}
		reports <- report
	})
	client.Flush()
	return reports
}

func TestTryReadReportsEachRegionByItself(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*Client, *scriptedNode)
		maxDelay  time.Duration
	}{
		"timeout": {func(*Client, *scriptedNode) {}, testTimeout + 2*tickInterval},
		"close":   {func(client *Client, _ *scriptedNode) { client.Close() }, 0},
		"node failure": {func(_ *Client, node *scriptedNode) {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			node.isDown = true
		}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := &scriptedNode{answer: answerFirstRange}
				client := startScriptedClient(t, node)
				require.Equal(t, "[0 1]", <-tryReadKeys(client, "a", "x"), "no region has a leader yet")
				time.Sleep(time.Second)

				reports := tryReadKeys(client, "x", "a", "y", "b")
				require.Equal(t, "[1 3] a=v", <-reports)
				require.Empty(t, reports)
				startTime := time.Now()
				test.interrupt(client, node)
				require.Equal(t, "[0 2]", <-reports)
				require.LessOrEqual(t, time.Since(startTime), test.maxDelay)
			})
		})
	}
}
