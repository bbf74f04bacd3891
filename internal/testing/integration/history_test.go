package integration

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The kinds of a record. Any other kind is the name of a labeled server-sent event.
const (
	kindMutation  = "mutation"  // a reply; a request that was sent several times may have several
	kindQuery     = "query"     // a result outside a subscription's sequence of updates
	kindState     = "state"     // of a TypeScript subscription, which may repeat its label
	kindSubscribe = "subscribe" // a subscription exists
	kindStopped   = "stopped"   // a writer has all its replies, and sends no more mutations
)

// record is one observation of a client of the app in testdata/lists.
type record struct {
	Client, Kind string
	Timestamp    uint64 // the commit timestamp or label
	MinTimestamp uint64 // follows from the commits that were acknowledged before the call
	HasThrown    bool

	Arguments  *appendArguments
	Reply      *appendReply
	CallNumber int // from 1, in a client whose mutations take effect in the order of the calls

	Lists         []string // that the client asked for
	Tails         []tail   // one for each of Lists, or the data of the first error
	OptimisticIDs []string // of the mutations whose optimistic updates were applied to Tails
}

// appendArguments makes lists:append read Lists, and append ID to the first WriteCount of them.
type appendArguments struct {
	ID          string        `json:"id"`
	Lists       []string      `json:"lists"`
	WriteCount  int           `json:"writeCount"`
	Job         *jobArguments `json:"job,omitempty"`
	CancelJobID string        `json:"cancelJobId,omitempty"`
	ShouldThrow bool          `json:"shouldThrow"`
}

// jobArguments schedules a mutation that appends the same ID to List.
type jobArguments struct {
	List        string `json:"list"`
	DelayMillis int    `json:"delayMs"`
}

type appendReply struct {
	Counts      []int // the length of each list before the mutation
	JobID       string
	WasCanceled bool
}

type tail struct {
	List  string
	Count int
	IDs   []string // the last entries; nil if the query threw
}

func getExpectedTail(list string, ids []string) tail {
	if len(ids)%13 == 3 {
		return tail{list, len(ids), nil}
	}
	return tail{list, len(ids), append([]string{}, ids[max(0, len(ids)-8):]...)}
}

type entryKey struct{ list, id string }

// commitBounds holds the inclusive bounds of an entry's commit timestamp. They are equal for an
// acknowledged mutation. No client gets the timestamp of a scheduled one, so each read narrows them.
type commitBounds struct{ min, max uint64 }

// listExpectedEntries returns the entries that must exist once every scheduled mutation has run.
func listExpectedEntries(records []record) map[entryKey]*commitBounds {
	entries, jobs, isSeen := map[entryKey]*commitBounds{}, map[string]entryKey{}, map[string]bool{}
	for _, r := range records {
		if r.Kind != kindMutation || r.HasThrown || isSeen[r.Arguments.ID] {
			continue
		}
		isSeen[r.Arguments.ID] = true
		for _, list := range r.Arguments.Lists[:r.Arguments.WriteCount] {
			entries[entryKey{list, r.Arguments.ID}] = &commitBounds{r.Timestamp, r.Timestamp}
		}
		if job := r.Arguments.Job; job != nil {
			key := entryKey{job.List, r.Arguments.ID}
			jobs[r.Reply.JobID], entries[key] = key, &commitBounds{r.Timestamp + 1, math.MaxUint64}
		}
		if key := jobs[r.Arguments.CancelJobID]; r.Reply.WasCanceled {
			delete(entries, key)
		} else if bounds := entries[key]; bounds != nil {
			bounds.max = r.Timestamp - 1 // cancel returned false, so the job had committed
		}
	}
	return entries
}

// historyChecker knows the promises and the app, and uses no code of the database.
type historyChecker struct {
	finalLists map[string][]string
	entries    map[entryKey]*commitBounds
	replies    map[string]record // the first of each mutation
	violations []string
}

// checkHistory returns the violated promises. Lists only grow, so once finalLists holds exactly the
// expected entries, the state at a label is the prefix of each list that had committed by then.
func checkHistory(records []record, finalLists map[string][]string) []string {
	c := historyChecker{finalLists: finalLists, entries: listExpectedEntries(records), replies: map[string]record{}}
	if c.checkFinalEntries(); c.violations != nil {
		return c.violations
	}
	c.checkMutations(records)
	c.checkResults(records)
	c.checkCommitOrder()
	return c.violations
}

func (c *historyChecker) reportEntry(violation string, key entryKey) {
	c.violations = append(c.violations, fmt.Sprintf("%s: %q in list %s", violation, key.id, key.list))
}

func (c *historyChecker) reportRecord(violation string, r record) {
	text, _ := json.Marshal(r) // every field has a JSON form
	c.violations = append(c.violations, fmt.Sprintf("%s: %s", violation, text))
}

func (c *historyChecker) checkFinalEntries() {
	isPresent := map[entryKey]bool{}
	for list, ids := range c.finalLists {
		for _, id := range ids {
			key := entryKey{list, id}
			if c.entries[key] == nil {
				c.reportEntry("unexpected entry", key)
			} else if isPresent[key] {
				c.reportEntry("duplicate entry", key)
			}
			isPresent[key] = true
		}
	}
	for key := range c.entries {
		if !isPresent[key] {
			c.reportEntry("lost entry", key)
		}
	}
}

func (c *historyChecker) checkMutations(records []record) {
	lastCalls := map[string]record{}
	for _, r := range records {
		if r.Kind != kindMutation {
			continue
		}
		if first, isRetry := c.replies[r.Arguments.ID]; isRetry {
			if !reflect.DeepEqual(first, r) {
				c.reportRecord(fmt.Sprintf("a retry's reply differs from %+v at %d", *first.Reply, first.Timestamp), r)
			}
			continue
		}
		if r.Timestamp < r.MinTimestamp {
			c.reportRecord("commit out of real-time order", r)
		}
		if last := lastCalls[r.Client]; r.CallNumber > 0 && (r.CallNumber <= last.CallNumber || r.Timestamp <= last.Timestamp) {
			c.reportRecord("commit out of call order", r)
		}
		c.replies[r.Arguments.ID], lastCalls[r.Client] = r, r
		isExact := r.HasThrown == r.Arguments.ShouldThrow && len(r.Reply.Counts) == len(r.Arguments.Lists)
		for index, list := range r.Arguments.Lists {
			isExact = isExact && c.observeCount(list, r.Reply.Counts[index], r.Timestamp-1)
		}
		if !isExact {
			c.reportRecord("reply differs from serial execution", r)
		}
	}
}

func (c *historyChecker) checkResults(records []record) {
	lastLabels := map[string]uint64{}
	for _, r := range records {
		if r.Kind == kindMutation || r.Kind == kindSubscribe || r.Kind == kindStopped {
			continue
		}
		if r.Timestamp < r.MinTimestamp {
			c.reportRecord("label misses an acknowledged commit", r)
		}
		if r.Kind != kindQuery {
			if last := lastLabels[r.Client]; r.Timestamp < last || r.Timestamp == last && r.Kind != kindState {
				c.reportRecord(fmt.Sprintf("label does not rise above %d", last), r)
			}
			lastLabels[r.Client] = r.Timestamp
		}
		if !c.observeResult(r) {
			c.reportRecord("result is not exact at its label", r)
		}
		for _, id := range r.OptimisticIDs {
			if reply, isCommitted := c.replies[id]; isCommitted && reply.Timestamp <= r.Timestamp {
				c.reportRecord("optimistic update applied to its own commit", r)
			}
		}
	}
}

// observeResult reports whether r can be the exact result at its label.
func (c *historyChecker) observeResult(r record) bool {
	var lists []string
	for _, actual := range r.Tails {
		if !c.observeCount(actual.List, actual.Count, r.Timestamp) || r.HasThrown != (actual.IDs == nil) ||
			!reflect.DeepEqual(actual, getExpectedTail(actual.List, c.finalLists[actual.List][:actual.Count])) {
			return false
		}
		lists = append(lists, actual.List)
	}
	return slices.Equal(lists, r.Lists) || r.HasThrown && len(lists) == 1 && slices.Contains(r.Lists, lists[0])
}

// observeCount reports whether list can have count entries at label, and if so requires it of all later calls.
func (c *historyChecker) observeCount(list string, count int, label uint64) bool {
	ids := c.finalLists[list]
	if count < 0 || count > len(ids) {
		return false
	}
	last, next := &commitBounds{}, &commitBounds{max: math.MaxUint64}
	if count > 0 {
		last = c.entries[entryKey{list, ids[count-1]}]
	}
	if count < len(ids) {
		next = c.entries[entryKey{list, ids[count]}]
	}
	if last.min > label || next.max <= label {
		return false
	}
	last.max, next.min = min(last.max, label), max(next.min, label+1)
	return true
}

// checkCommitOrder requires rising commit timestamps within the bounds of each list's entries.
func (c *historyChecker) checkCommitOrder() {
	for list, ids := range c.finalLists {
		var timestamp uint64
		for _, id := range ids {
			bounds := c.entries[entryKey{list, id}]
			if timestamp = max(timestamp+1, bounds.min); timestamp > bounds.max {
				c.reportEntry("entry out of timestamp order", entryKey{list, id})
				break
			}
		}
	}
}

func TestCheckHistoryRejectsTamperedHistories(t *testing.T) {
	const valid = `{"finalLists": {"a": ["x","y"], "b": ["y","z","w"], "jobs": ["x","z"]}, "records": [
		{"client":"http", "kind":"mutation", "timestamp":10, "reply":{"counts":[0], "jobId":"X"},
			"arguments":{"id":"x", "lists":["a"], "writeCount":1, "job":{"list":"jobs"}}},
		{"client":"ts", "kind":"mutation", "callNumber":1, "minTimestamp":11, "timestamp":20, "reply":{"counts":[1,0], "jobId":"Y"},
			"arguments":{"id":"y", "lists":["a","b"], "writeCount":2, "job":{"list":"jobs"}}},
		{"client":"ts", "kind":"mutation", "callNumber":2, "timestamp":30, "reply":{"counts":[1,2], "jobId":"Z", "wasCanceled":true},
			"arguments":{"id":"z", "lists":["b","a"], "writeCount":1, "job":{"list":"jobs"}, "cancelJobId":"Y"}},
		{"client":"http", "kind":"mutation", "timestamp":40, "reply":{"counts":[2]},
			"arguments":{"id":"w", "lists":["b"], "writeCount":1, "cancelJobId":"Z"}},
		{"client":"http", "kind":"mutation", "hasThrown":true, "timestamp":50, "reply":{"counts":[2]},
			"arguments":{"id":"thrown", "lists":["a"], "writeCount":1, "shouldThrow":true}},
		{"client":"http", "kind":"mutation", "timestamp":50, "hasThrown":true, "reply":{"counts":[2]},
			"arguments":{"id":"thrown", "lists":["a"], "writeCount":1, "shouldThrow":true}},
		{"client":"events", "kind":"result", "timestamp":12, "lists":["a"], "tails":[{"list":"a", "count":1, "ids":["x"]}]},
		{"client":"events", "kind":"unchanged", "timestamp":19, "lists":["a"], "tails":[{"list":"a", "count":1, "ids":["x"]}]},
		{"client":"events", "kind":"delta", "timestamp":21, "lists":["a"], "tails":[{"list":"a", "count":2, "ids":["x","y"]}]},
		{"client":"group", "kind":"state", "timestamp":25, "lists":["b","jobs"], "optimisticIds":["z"],
			"tails":[{"list":"b", "count":1, "ids":["y"]}, {"list":"jobs", "count":1, "ids":["x"]}]},
		{"client":"group", "kind":"state", "timestamp":45, "hasThrown":true, "lists":["b","jobs"], "tails":[{"list":"b", "count":3}]},
		{"client":"group", "kind":"state", "timestamp":46, "hasThrown":true, "lists":["b","jobs"], "tails":[{"list":"b", "count":3}]},
		{"kind":"query", "minTimestamp":10, "timestamp":15, "lists":["jobs"], "tails":[{"list":"jobs", "count":0, "ids":[]}]},
		{"kind":"query", "timestamp":35, "lists":["jobs"], "tails":[{"list":"jobs", "count":1, "ids":["x"]}]}]}`
	checkText := func(text string) string {
		var history struct {
			FinalLists map[string][]string
			Records    []record
		}
		require.NoError(t, json.Unmarshal([]byte(text), &history))
		return strings.Join(checkHistory(history.Records, history.FinalLists), "\n")
	}
	require.Empty(t, checkText(valid))
	for _, test := range []struct{ name, original, replacement, expected string }{
		{"lost commit", `"a": ["x","y"]`, `"a": ["x"]`, "lost entry"},
		{"repeated commit", `"a": ["x","y"]`, `"a": ["x","y","x"]`, "duplicate entry"},
		{"write of a mutation that threw", `"a": ["x","y"]`, `"a": ["x","y","thrown"]`, "unexpected entry"},
		{"reordered commits", `"a": ["x","y"]`, `"a": ["y","x"]`, "timestamp order"},
		{"lost job", `["x","z"]`, `["x"]`, "lost entry"},
		{"repeated job", `["x","z"]`, `["x","z","z"]`, "duplicate entry"},
		{"job after a cancel that returned true", `["x","z"]`, `["x","z","y"]`, "unexpected entry"},
		{"job after a cancel that returned false", `"timestamp":35`, `"timestamp":40`, "not exact"},
		{"job missing at a later label", `"timestamp":15`, `"timestamp":26`, "not exact"},
		{"retry with another timestamp", `"timestamp":50, "hasThrown"`, `"timestamp":51, "hasThrown"`, "retry's reply differs"},
		{"write skew", `"counts":[1,2]`, `"counts":[1,1]`, "serial execution"},
		{"commit in the past", `"minTimestamp":11`, `"minTimestamp":21`, "real-time order"},
		{"reordered calls", `"callNumber":1`, `"callNumber":3`, "call order"},
		{"stale query", `"minTimestamp":10`, `"minTimestamp":20`, "misses an acknowledged commit"},
		{"repeated label", `"timestamp":19`, `"timestamp":12`, "does not rise"},
		{"falling label", `"timestamp":46`, `"timestamp":44`, "does not rise"},
		{"label too high", `"timestamp":19`, `"timestamp":20`, "not exact"},
		{"label too low", `"timestamp":12`, `"timestamp":9`, "not exact"},
		{"wrong delta", `"ids":["x","y"]`, `"ids":["y","y"]`, "not exact"},
		{"missing group member", `{"list":"b", "count":1, "ids":["y"]}, `, ``, "not exact"},
		{"error as a value", `"timestamp":45, "hasThrown":true`, `"timestamp":45`, "not exact"},
		{"late optimistic update", `"optimisticIds":["z"]`, `"optimisticIds":["y"]`, "optimistic update"},
	} {
		require.Equal(t, 1, strings.Count(valid, test.original), test.name)
		require.Contains(t, checkText(strings.Replace(valid, test.original, test.replacement, 1)), test.expected, test.name)
	}
}
