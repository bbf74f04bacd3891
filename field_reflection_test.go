package readset_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset"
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
}

// startLabelComparison subscribes to a comparison of two labels, which are equal at first.
func startLabelComparison(a *liveApp, name string, patchCheckInterval uint64) (setEqual func(isEqual bool) (result string)) {
	readset.Query(a.App, "meters:compare", func(ctx *readset.QueryContext, _ struct{}) (bool, error) {
		rows, err := a.meters.Query(ctx).Collect()
		return len(rows) == 2 && labelComparisons[name](rows[0].Label, rows[1].Label), err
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
	for name := range labelComparisons {
		t.Run(name, func(t *testing.T) {
			a := newLiveApp(t)
			a.initialPatchCheckCount = scheduler.DefaultInitialPatchCheckCount
			setEqual := startLabelComparison(a, name, scheduler.DefaultPatchCheckInterval)
			for _, isEqual := range []bool{true, true, true, false, true, false} {
				require.Equal(t, strconv.FormatBool(isEqual), setEqual(isEqual))
			}
		})
	}
}

func TestPatchChecksNoticePeriodicMismatches(t *testing.T) {
	a := newLiveApp(t)
	setEqual := startLabelComparison(a, "two rows", 2)
	for writeIndex := range 64 {
		setEqual(writeIndex%2 == 0)
	}
	require.Positive(t, a.getCount("patch_mismatches"))
}

func TestKnownIssueUncheckedPatchMissesReflection(t *testing.T) {
	setEqual := startLabelComparison(newLiveApp(t), "two rows", math.MaxUint64)
	var violation error
	for _, isEqual := range []bool{true, true, true, true, false} {
		if result := setEqual(isEqual); result != strconv.FormatBool(isEqual) {
			violation = fmt.Errorf("the subscription has %s, expected %t", result, isEqual)
		}
	}
	knownissue.ExpectFailure(t, violation)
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
