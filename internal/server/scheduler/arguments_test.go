package scheduler

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// slowValidator is a catalog of one function, whose validation takes a second for each whole KiB.
type slowValidator struct{ function.Function }

func (v slowValidator) GetProgram(kv.Stamp) (function.Program, error)  { return v, nil }
func (v slowValidator) FindFunction(string) (function.Function, error) { return v, nil }

func (v slowValidator) CanonicalizeArguments(arguments []byte) ([]byte, error) {
	time.Sleep(time.Duration(len(arguments)>>10) * time.Second)
	return v.Function.CanonicalizeArguments(arguments)
}

func TestLargeArgumentsDelayNoOtherSubscription(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.Scheduler.catalog = slowValidator{f.program["get"]}
		prefix := strings.Repeat("k", 2*maxSmallArgumentBytes)
		f.write(prefix+"a", "1", prefix+"b", "2", "c", "3")
		var recorders []*recorder
		for _, key := range []string{prefix + "a", prefix + "a", prefix + "b", "c"} {
			recorders = append(recorders, f.subscribe(newRequest("get", key)))
		}
		sleepFor(100 * time.Millisecond)
		require.Empty(t, recorders[0].getEvents())
		require.Equal(t, []string{"3"}, recorders[3].getEvents())

		sleepFor(10 * time.Second)
		for index, expected := range [][]string{{"stale", "1"}, {"stale", "1"}, {"stale", "2"}} {
			require.Equal(t, expected, recorders[index].getEvents())
		}
		require.Same(t, recorders[0].results[0], recorders[1].results[0])
	})
}
