package typescript

import (
	"math"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

func (i *instance) getTime([]quickjs.Value) (quickjs.Value, error) {
	if i.action != nil {
		return quickjs.NewNumber(float64(i.action.Host.GetTime().UnixMilli())), nil
	}
	if i.function == nil || !i.function.kind.Has(function.Pure) {
		return quickjs.NewNumber(float64(i.call.WallClock.UnixMilli())), nil
	}
	granularityMillis := i.module.functions[i.function.index].ClockGranularityMillis
	if granularityMillis == 0 {
		return quickjs.Undefined, i.refuse(function.NewUsageError("a query cannot use the current time (the clock of Date.now() and new Date()) " +
			`unless it declares "clockGranularityMs", at which it then runs again; or compare an instant with ctx.isPast()`))
	}
	return quickjs.NewNumber(float64(i.call.Snapshot.GetClock().RoundDown(granularityMillis*1000) / 1000)), nil
}

// isPast requires a number, which the runtime checks.
func (i *instance) isPast(arguments []quickjs.Value) (quickjs.Value, error) {
	timeMillis := arguments[0].GetNumber()
	if math.IsNaN(timeMillis) {
		return quickjs.Undefined, function.NewUsageError("isPast() needs a valid Date, or a number of milliseconds since the Unix epoch")
	}
	return quickjs.NewBoolean(i.call.Snapshot.GetClock().IsPast(function.ConvertMillis(timeMillis))), nil
}

// hasClockGranularity reports whether a query of the bundle reads the clock.
func (c *Code) hasClockGranularity() bool {
	for _, loaded := range c.modules {
		for _, declared := range loaded.functions {
			if declared.ClockGranularityMillis != 0 {
				return true
			}
		}
	}
	return false
}
