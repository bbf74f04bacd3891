package runlog

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
)

func TestRunsAreCountedAndSlowRunsAreLogged(t *testing.T) {
	history := NewHistory()
	monitor := NewMonitor(slog.New(history.NewHandler(slog.DiscardHandler)), 0)
	call := &function.Call{Identity: function.Identity{"sub": `"ada"`}, Origin: function.Origin{Function: "a:b", RequestID: uuid.Nil}}
	meter := monitor.GetMeter("a:b", function.Mutation)
	meter.Record(call, &function.Outcome{ReadCount: 1}, nil, time.Millisecond)
	meter.Record(call, &function.Outcome{ReadCount: 2}, errors.New("void"), 999*time.Millisecond)
	meter.Record(call, &function.Outcome{ReadCount: 4}, function.NewError(errorcode.FunctionTimeout, "late"), 11*time.Second)
	require.NoError(t, testutil.CollectAndCompare(monitor, strings.NewReader(`
# HELP readset_function_failures_total Runs that threw or exceeded a limit.
# TYPE readset_function_failures_total counter
readset_function_failures_total{function="a:b",kind="mutation"} 1
# HELP readset_function_rows_read_total Rows that the runs have read, absent and filtered rows included.
# TYPE readset_function_rows_read_total counter
readset_function_rows_read_total{function="a:b",kind="mutation"} 7
# HELP readset_function_seconds Duration of the runs of each function, with their waits.
# TYPE readset_function_seconds histogram
readset_function_seconds_bucket{function="a:b",kind="mutation",le="0.001"} 1
readset_function_seconds_bucket{function="a:b",kind="mutation",le="0.01"} 1
readset_function_seconds_bucket{function="a:b",kind="mutation",le="0.1"} 1
readset_function_seconds_bucket{function="a:b",kind="mutation",le="1"} 2
readset_function_seconds_bucket{function="a:b",kind="mutation",le="10"} 2
readset_function_seconds_bucket{function="a:b",kind="mutation",le="+Inf"} 3
readset_function_seconds_sum{function="a:b",kind="mutation"} 12
readset_function_seconds_count{function="a:b",kind="mutation"} 3
`)))
	monitor.GetMeter("a:b", function.Action).Record(call, &function.Outcome{}, nil, 9*time.Second)
	lines := history.getPage(0, "a:b").Lines
	require.Len(t, lines, 1)
	require.Equal(t, [][2]string{
		{"request_id", uuid.Nil.String()}, {"caller", "ada"}, {"kind", "mutation"}, {"duration", "11s"}, {"rows_read", "4"}, {"error", "function_timeout"},
	}, lines[0].Attributes)
}

func TestLabelsAreBounded(t *testing.T) {
	monitor := NewMonitor(nil, 0)
	for index := range 2 * maxMeterCount {
		monitor.GetMeter(fmt.Sprint("a:", index), function.Query)
	}
	require.Len(t, monitor.ListTotals(), maxMeterCount+1)
}

func TestHistoryKeepsTheNewestLinesOfFunctions(t *testing.T) {
	history := NewHistory()
	logger := slog.New(history.NewHandler(slog.DiscardHandler))
	logger.Warn("a line of the server")
	logger.Debug("a line below the level", function.NameKey, "a:b")
	require.Zero(t, history.getPage(0, "").LastNumber)

	derived := logger.With(function.NameKey, "a:b", "first", 1).WithGroup("group")
	for index := range 10 {
		derived.Info(strings.Repeat("x", maxHistoryBytes/4), "index", index)
	}
	logger.Info("last", function.NameKey, "a:c")
	page := history.getPage(2, "a:b")
	require.Len(t, page.Lines, 3)
	require.Equal(t, [][2]string{{"first", "1"}, {"group.index", "7"}}, page.Lines[0].Attributes)
	require.Equal(t, []uint64{5, 11}, []uint64{page.DroppedCount, page.LastNumber})
	require.Equal(t, "last", history.getPage(10, "").Lines[0].Message)
	require.Empty(t, history.getPage(99, "").Lines)
}
