package typescript

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/schema"
)

// recurringJob is the RecurringJob of crons.ts.
type recurringJob struct {
	Name                 string          `json:"name"`
	IntervalMilliseconds *float64        `json:"intervalMilliseconds"`
	Cron                 string          `json:"cron"`
	TimeZone             string          `json:"timeZone"`
	Function             string          `json:"functionName"`
	Arguments            json.RawMessage `json:"args"`
}

// parseRecurrences takes the result of describeRecurringJobs in the runtime.
func parseRecurrences(text []byte) (declarations []recurrence.Declaration, err error) {
	var jobs []recurringJob
	if err := json.Unmarshal(text, &jobs); err != nil {
		return nil, err
	}
	for _, job := range jobs {
		declaration := recurrence.Declaration{Name: job.Name, Function: job.Function, Arguments: job.Arguments}
		if job.IntervalMilliseconds == nil {
			declaration.Schedule, err = recurrence.NewCronSchedule(job.Cron, job.TimeZone)
		} else {
			const maxMilliseconds = math.MaxInt64 / 1_000_000
			declaration.Schedule, err = recurrence.NewIntervalSchedule(time.Duration(min(math.Round(*job.IntervalMilliseconds), maxMilliseconds)) * time.Millisecond)
		}
		if err != nil {
			return nil, fmt.Errorf("recurring job %.200q: %w", job.Name, err)
		}
		declarations = append(declarations, declaration)
	}
	return declarations, nil
}

func (c *Code) findMutationValidator(name string) *schema.Validator {
	for _, loaded := range c.modules {
		for index, declared := range loaded.functions {
			if declared.Kind.Has(function.Schedulable) && loaded.getFunctionName(index) == name {
				return declared.validator
			}
		}
	}
	return nil
}

// ListRecurrences implements recurrence.Target.
func (f *boundFunction) ListRecurrences() []recurrence.Declaration {
	return f.program.code.recurrences[f.name]
}
