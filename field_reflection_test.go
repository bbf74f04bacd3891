package readset_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
	"github.com/readset/readset/internal/server/patch"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/testing/knownissue"
)

// labelComparisons tell by reflection whether two fields are equal.
var labelComparisons = map[string]func(first, second readset.Field[string]) bool{
	"two rows": func(first, second readset.Field[string]) bool { return reflect.DeepEqual(first, second) },
	"new field": func(first, second readset.Field[string]) bool {
		return reflect.DeepEqual(first, readset.NewField(second.Get()))
	},
	"unexported field": func(first, second readset.Field[string]) bool {
		type summary struct{ label readset.Field[string] }
		return fmt.Sprint(summary{first}) == fmt.Sprint(summary{second})
	},
	"other goroutine": func(first, second readset.Field[string]) bool {
		isEqual := make(chan bool)
		go func() { isEqual <- reflect.DeepEqual(first, second) }()
		return <-isEqual
	},
}

// compareInternalValues names the unexported members of a Field, so that only a check of a patch can notice it.
func compareInternalValues(first, second readset.Field[string]) bool {
	return reflect.ValueOf(first).Field(0).FieldByName("value").String() == reflect.ValueOf(second).Field(0).FieldByName("value").String()
}

// startLabelComparison subscribes to a comparison of two labels, which are equal at first.
func startLabelComparison(a *liveApp, compare func(first, second readset.Field[string]) bool, patchCheckInterval uint64) (setEqual func(isEqual bool) (result string)) {
	readset.Query(a.App, "meters:compare", func(ctx *readset.QueryContext, _ struct{}) (bool, error) {
		rows, err := a.meters.Query(ctx).Collect()
		return len(rows) == 2 && compare(rows[0].Label, rows[1].Label), err
	})
	a.start(patchCheckInterval)
	second := newMeter("true", 0)
	second.Site = "b"
	a.mutate("meters:put", second)
	a.mutate("meters:put", newMeter("true", 0))
	getResult := a.subscribe(newCall("meters:compare", "{}"))
	require.Equal(a.t, "true", getResult(), "the result of a run")
	var level float64 // so that every write changes the row
	return func(isEqual bool) string {
		level++
		a.mutate("meters:put", newMeter(strconv.FormatBool(isEqual), level))
		return getResult()
	}
}

func TestFirstPatchesOfAQueryThatUsesReflectionAreRight(t *testing.T) {
	comparisons := maps.Clone(labelComparisons)
	comparisons["internal values"] = compareInternalValues
	for name, compare := range comparisons {
		t.Run(name, func(t *testing.T) {
			a := newLiveApp(t)
			a.initialPatchCheckCount = scheduler.DefaultInitialPatchCheckCount
			setEqual := startLabelComparison(a, compare, scheduler.DefaultPatchCheckInterval)
			for _, isEqual := range []bool{true, true, true, false, true, false} {
				require.Equal(t, strconv.FormatBool(isEqual), setEqual(isEqual))
			}
		})
	}
}

func TestPatchChecksNoticePeriodicMismatches(t *testing.T) {
	a := newLiveApp(t)
	setEqual := startLabelComparison(a, compareInternalValues, 2)
	for writeIndex := range 64 {
		setEqual(writeIndex%2 == 0)
	}
	require.Positive(t, a.getCount("patch_mismatches"))
}

func skipUnlessReflectionIsDetected(t *testing.T) {
	if !patch.CanDetectReflection() {
		t.Skip("the system has no /proc/self/pagemap")
	}
}

func TestUncheckedPushesOfAQueryThatUsesReflectionAreRight(t *testing.T) {
	skipUnlessReflectionIsDetected(t)
	for name, compare := range labelComparisons {
		t.Run(name, func(t *testing.T) {
			a := newLiveApp(t)
			setEqual := startLabelComparison(a, compare, math.MaxUint64)
			for _, isEqual := range []bool{true, true, true, true, false, false, true} {
				require.Equal(t, strconv.FormatBool(isEqual), setEqual(isEqual))
			}
			require.Zero(t, a.getCount("patch_mismatches"))
		})
	}
}

func TestUncheckedPushesOfAQueryThatComparesRawResultsAreRight(t *testing.T) {
	skipUnlessReflectionIsDetected(t)
	a := newLiveApp(t)
	readset.Query(a.App, "meters:label", func(ctx *readset.QueryContext, arguments struct{ Site string }) (label readset.Field[string], _ error) {
		row, err := a.meters.Get(ctx, arguments.Site, 0)
		if err != nil {
			return label, err
		}
		return row.Label, nil
	})
	readset.Query(a.App, "meters:compare", func(ctx *readset.QueryContext, _ struct{}) (bool, error) {
		first, firstErr := readset.RunQuery[readset.RawResult](ctx, "meters:label", map[string]string{"Site": "a"})
		second, secondErr := readset.RunQuery[readset.RawResult](ctx, "meters:label", map[string]string{"Site": "b"})
		return reflect.DeepEqual(first, second), errors.Join(firstErr, secondErr)
	})
	a.start(math.MaxUint64)
	a.mutate("meters:put", meter{Site: "b", Label: readset.NewField("last")})
	a.mutate("meters:put", newMeter("first", 0))
	getResult := a.subscribe(newCall("meters:compare", "{}"))
	for _, label := range []string{"second", "third", "fourth", "last"} {
		a.mutate("meters:put", newMeter(label, 0))
		require.Equal(t, strconv.FormatBool(label == "last"), getResult())
	}
}

func TestRunIsPatchedAgainOnceItUsesNoReflection(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:label", func(ctx *readset.QueryContext, _ struct{}) (label readset.Field[string], _ error) {
		row, err := a.meters.Get(ctx, "a", 0)
		if err != nil || row.Level.Get() == 0 && reflect.DeepEqual(row.Label, readset.NewField("hidden")) {
			return label, err
		}
		return row.Label, nil
	})
	a.start(1)
	a.mutate("meters:put", newMeter("first", 0))
	getResult := a.subscribe(newCall("meters:label", "{}"))
	a.mutate("meters:put", newMeter("first", 1))
	getResult()
	patchCount := a.getCount("patches")
	a.mutate("meters:put", newMeter("second", 1))
	require.Equal(t, `"second"`, getResult())
	require.Greater(t, a.getCount("patches"), patchCount)
}

func TestZeroFieldIsDeeplyEqualToANewOrUnmarshaledZeroValue(t *testing.T) {
	require.Equal(t, readset.Field[string]{}, readset.NewField(""))
	require.Equal(t, readset.Field[bool]{}, readset.NewField(false))
	var unmarshaled []readset.Field[float64]
	require.NoError(t, json.Unmarshal([]byte("[0, 1]"), &unmarshaled))
	require.Equal(t, []readset.Field[float64]{{}, readset.NewField(1.0)}, unmarshaled)
}

func TestKnownIssueZeroFieldOfARowDiffersByReflection(t *testing.T) {
	a := newLiveApp(t)
	readset.Query(a.App, "meters:isEmpty", func(ctx *readset.QueryContext, _ struct{}) (bool, error) {
		row, err := a.meters.Get(ctx, "a", 0)
		return err == nil && reflect.DeepEqual(row.Label, readset.NewField("")), err
	})
	a.start(1)
	a.mutate("meters:put", newMeter("", 0))
	var violation error
	if a.node.MustCall(t, "meters:isEmpty", "{}") != "true" {
		violation = errors.New(`reflect.DeepEqual tells the empty label of a row from NewField("")`)
	}
	knownissue.ExpectFailure(t, violation)
}
