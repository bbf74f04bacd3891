package integration

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/tools/localcluster"
)

// runClaims claims a load for a truck in each of count concurrent transactions, through two
// clients, and returns how many won.
func runClaims(c *testCluster, count int, choose func(index int) (load, truck string)) int {
	clients := []*kvclient.Client{c.client, c.newClient()}
	var winnerCount atomic.Int32
	var claims sync.WaitGroup
	for index := range count {
		claims.Go(func() {
			load, truck := choose(index)
			reply, _, err := runTransaction(clients[index%2], func(attempt *transaction) string {
				if attempt.get("loads/"+load) != "" || len(attempt.scan(getPrefixSpan("bookings/"+truck+"/"))) > 0 {
					return "refused"
				}
				attempt.put("loads/"+load, truck)
				attempt.put("bookings/"+truck+"/"+load, "booked")
				return "claimed"
			})
			if assert.NoError(c.t, err) && reply == "claimed" {
				winnerCount.Add(1)
			}
		})
	}
	claims.Wait()
	return int(winnerCount.Load())
}

func TestConcurrentClaims(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	c.splitRegions("bookings/", "bookings/shared/5", "loads/", "loads/5")

	require.Equal(t, 1, runClaims(c, 500, func(index int) (string, string) { return "contended", fmt.Sprint("truck", index) }))
	winner := readValues(t, c.client, "loads/")["loads/contended"]
	require.Equal(t, map[string]string{"bookings/" + winner + "/contended": "booked"}, readValues(t, c.client, "bookings/"))

	// These write different keys. Only the range read, which crosses two regions, makes them conflict.
	require.Equal(t, 1, runClaims(c, 100, func(index int) (string, string) { return strconv.Itoa(index), "shared" }))
	require.Len(t, readValues(t, c.client, "bookings/shared/"), 1)
}

func TestReadsAndCommitsAcrossRegions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	c.splitRegions("b", "c")
	c.putValues(map[string]string{"a1": "1", "a2": "2", "b": "3", "c1": "4"})
	stamp, err := c.client.GetFreshStamp(testTimeout)
	require.NoError(t, err)
	c.putValues(map[string]string{"a1": "", "b": "newer"})

	span := kv.Span{Start: getKey("a"), End: getKey("c")}
	results, err := c.client.Read(stamp, []kv.ReadRange{
		{Span: span}, {Span: span, Reverse: true}, {Span: span, Limit: 1},
		{Span: kv.Span{Start: getKey("c1")}}, {Span: kv.Span{Start: getKey("absent")}}, {Span: kv.Span{Start: span.End, End: span.Start}},
	}, testTimeout)
	require.NoError(t, err)
	var summaries []string
	for _, result := range results {
		summary := ""
		for _, pair := range result.Pairs {
			summary += string(pair.Value)
		}
		summaries = append(summaries, fmt.Sprintf("%s, resume=%t", summary, result.ResumeKey != nil))
	}
	require.Equal(t, []string{"12, resume=true", "3, resume=true", "1, resume=true", "4, resume=false", ", resume=false", ", resume=false"}, summaries)
	require.Equal(t, getKey("b"), results[0].ResumeKey)
	require.Equal(t, getKey("b"), results[1].ResumeKey)

	stale := &kv.Transaction{Snapshot: stamp, Reads: []kv.Span{span}, Writes: []kv.Pair{{Key: getKey("c2"), Value: []byte("5")}}}
	waitUntil(t, "an attempt has an outcome", func() bool {
		_, err = c.client.Commit(stale, testTimeout)
		return !errors.Is(err, kv.ErrOutcomeUnknown)
	})
	require.ErrorIs(t, err, kv.ErrConflict)
	stale.Writes[0].Value = make([]byte, kv.MaxValueBytes+1)
	_, err = c.client.Commit(stale, testTimeout)
	require.ErrorIs(t, err, kv.ErrInvalid)
	require.Equal(t, map[string]string{"a2": "2", "b": "newer", "c1": "4"}, readValues(t, c.client, ""))
}

func TestRetriedRequestCommitsOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	c.splitRegions("b", "c")
	requestMillis := uint64(time.Now().UnixMilli())
	commit := func(name string, hashes ...byte) kv.CommitResult {
		attempt := &kv.Transaction{Snapshot: c.getFreshStamp(), Writes: []kv.Pair{{Key: getKey(name), Value: []byte("v")}}}
		for _, hash := range hashes {
			attempt.Requests = append(attempt.Requests, kv.Request{Hash: [16]byte{hash}, TimeMillis: requestMillis, Reply: []byte(name)})
		}
		attemptCount := 0
		result, err := retryAttempt(func() (kv.CommitResult, error) {
			attemptCount++
			return c.client.Commit(attempt, testTimeout)
		})
		require.NoError(t, err)
		for _, duplicate := range result.Duplicates {
			require.True(t, attemptCount > 1 || string(duplicate.Reply) != name, "the first attempt of %s is its own duplicate", name)
		}
		return result
	}
	findRecord := func(hash byte) *kv.CommittedRequest {
		found, err := retryAttempt(func() (*kv.CommittedRequest, error) {
			return c.client.FindRequest(kv.Request{Hash: [16]byte{hash}, TimeMillis: requestMillis}, testTimeout)
		})
		require.NoError(t, err)
		return found
	}
	single, group := commit("b0", 1), commit("b1", 2, 200)
	if len(single.Duplicates) > 0 { // the outcome of an earlier attempt was unknown
		single.Timestamp = findRecord(1).Timestamp
	}
	if len(group.Duplicates) > 0 {
		group.Timestamp = findRecord(200).Timestamp
	}
	records := []kv.CommittedRequest{
		{Hash: [16]byte{1}, TimeMillis: requestMillis, Timestamp: single.Timestamp, Reply: []byte("b0")},
		{Hash: [16]byte{2}, TimeMillis: requestMillis, Timestamp: group.Timestamp - 1, Reply: []byte("b1")},
		{Hash: [16]byte{200}, TimeMillis: requestMillis, Timestamp: group.Timestamp, Reply: []byte("b1")},
	}

	require.NoError(t, c.client.SplitRegions([][]byte{{kv.RequestPrefix, 2}, {kv.RequestPrefix, 100}}, testTimeout)) // records move with their routing keys
	for _, record := range records {
		require.Equal(t, kv.CommitResult{Duplicates: []kv.CommittedRequest{record}}, commit("c1", 3, record.Hash[0]))
	}
	require.Nil(t, findRecord(3), "a request beside a duplicate has not committed")
	require.Equal(t, []string{"b0", "b1"}, slices.Sorted(maps.Keys(readValues(t, c.client, ""))))
}
