package mutation

import (
	"encoding/json"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/function/functiontest"
)

// countAndInsert counts the keys that start with "r", and inserts a new key whose prefix is its argument.
var countAndInsert = &functiontest.Function{IsMutation: true, Body: func(call *function.Call) (function.Outcome, error) {
	var prefix string
	_ = json.Unmarshal(call.Arguments, &prefix)
	keyCount := 0
	err := call.Snapshot.Scan(kv.Span{Start: []byte("r"), End: []byte("s")}, false, 0, func(_, _ []byte) bool {
		keyCount++
		return true
	})
	return function.Outcome{Value: []byte(strconv.Itoa(keyCount)), Writes: []kv.Pair{{Key: fmt.Appendf(nil, "%s%x", prefix, call.Seed), Value: []byte("1")}}}, err
}}

func TestMutationsThatInsertIntoTheRangeThatTheyReadCommitInGroups(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.catalog.SetProgram(0, functiontest.Program{"countAndInsert": countAndInsert})
		f.growWindow(500)
		require.Len(t, executors{f.Executor}.executeConcurrently(t, "countAndInsert", "r"), 500)
		require.LessOrEqual(t, f.store.commitCount.Load(), int64(maxBurstCommitCount))
		f.requireValue(t, newRequest("countAndInsert", "r"), "500")
	})
}

func TestMutationsThatInsertOutsideTheRangeThatTheyReadDoNotWait(t *testing.T) {
	for _, prefix := range []string{"q", "s"} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.catalog.SetProgram(0, functiontest.Program{"countAndInsert": countAndInsert})
			f.growWindow(500)
			require.Equal(t, map[string]int{"0": 500}, executors{f.Executor}.executeConcurrently(t, "countAndInsert", prefix))
			require.EqualValues(t, 500, f.store.commitCount.Load())
		})
	}
}
