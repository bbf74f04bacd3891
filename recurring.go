package readset

import (
	"errors"
	"fmt"
	"time"

	"github.com/readset/readset/internal/server/codec"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/recurrence"
	"github.com/readset/readset/internal/server/schema"
)

// RunEvery declares the recurring job called name. It runs a mutation or an action at each multiple of interval
// since the Unix epoch, once in the cluster, for as long as the current app declares it.
func (a *App) RunEvery(name string, interval time.Duration, mutationName string, arguments any) {
	schedule, err := recurrence.NewIntervalSchedule(interval)
	a.declareRecurrence(recurrence.Declaration{Name: name, Schedule: schedule, Function: mutationName}, arguments, err)
}

// RunCron is RunEvery at the times that match a cron expression of five fields, such as "0 6 * * 1-5".
// timeZone is an IANA name such as "America/Chicago", or "UTC".
func (a *App) RunCron(name, expression, timeZone, mutationName string, arguments any) {
	schedule, err := recurrence.NewCronSchedule(expression, timeZone)
	a.declareRecurrence(recurrence.Declaration{Name: name, Schedule: schedule, Function: mutationName}, arguments, err)
}

func (a *App) declareRecurrence(declaration recurrence.Declaration, arguments any, scheduleErr error) {
	var err error
	declaration.Arguments, err = encodeArguments(declaration.Function, arguments)
	a.recordFailure("recurring job", declaration.Name, errors.Join(scheduleErr, err))
	a.recurrences = append(a.recurrences, declaration)
}

// encodeArguments returns nil for nil.
func encodeArguments(functionName string, arguments any) (encoded []byte, err error) {
	if arguments != nil {
		if encoded, err = codec.MarshalStored(arguments); err != nil {
			return nil, fmt.Errorf("encode the arguments of %q: %w", functionName, err)
		}
	}
	return encoded, nil
}

func (a *App) findMutationValidator(name string) *schema.Validator {
	if declared := a.functions[name]; declared != nil && declared.kind.Has(function.Schedulable) {
		return declared.arguments
	}
	return nil
}

// ListRecurrences implements recurrence.Target.
func (f *boundFunction) ListRecurrences() []recurrence.Declaration { return f.recurrences }
