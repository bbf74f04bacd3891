package typescript

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/redact"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// Limits of the console output of one run.
const (
	maxLogLineCount = 64
	maxLogLineBytes = 8 << 10
)

// hostBuilder collects the functions of a host object.
type hostBuilder struct {
	*instance
	names     []quickjs.Atom
	functions []quickjs.Value
}

func (b *hostBuilder) add(name string, parameterCount int, implementation quickjs.HostFunction) {
	i := b.instance
	b.names = append(b.names, i.vm.NewAtom(name))
	b.functions = append(b.functions, i.vm.NewFunction(name, parameterCount, func(arguments []quickjs.Value) (quickjs.Value, error) {
		result, err := implementation(arguments)
		if err != nil {
			err = i.toException(err, nil)
		}
		return result, err
	}))
}

func (b *hostBuilder) build() quickjs.Value {
	return b.vm.NewObject(b.vm.NewShape(b.names), b.functions)
}

// newHost returns the Host of runtime/host.ts.
func (i *instance) newHost() quickjs.Value {
	builder := &hostBuilder{instance: i}
	add := builder.add
	add("get", 3, i.newEnqueuer(operationGet))
	add("insert", 3, i.newEnqueuer(operationInsert))
	add("patch", 4, i.newEnqueuer(operationPatch))
	add("replace", 4, i.newEnqueuer(operationReplace))
	add("delete", 3, i.newEnqueuer(operationDelete))
	add("take", 2, i.newScanner(i.takeRows))
	add("first", 1, i.newScanner(i.takeFirstRow))
	add("unique", 1, i.newScanner(i.takeUniqueRow))
	add("paginate", 4, i.newScanner(i.takePage))
	add("count", 1, i.newScanner(i.countRows))
	add("sum", 2, i.newScanner(i.sumField))
	add("openCursor", 1, i.openCursor)
	add("advanceCursor", 1, i.advanceCursor)
	add("closeCursor", 1, i.closeCursor)
	add("runQuery", 2, i.runQuery)
	add("schedule", 4, i.scheduleMutation)
	add("cancel", 1, i.cancelMutation)
	add("selectIdentity", 1, i.selectIdentity)
	add("getClaim", 1, i.getClaim)
	add("getVariable", 1, i.getVariable)
	add("listVariables", 0, i.listVariables)
	add("getTime", 0, i.getTime)
	add("isPast", 1, i.isPast)
	add("getRandom", 0, i.getRandom)
	add("getSecureRandom", 0, i.getSecureRandom)
	add("log", 2, i.writeLog)
	add("refuse", 1, i.refuseWithMessage)
	add("checkFieldPath", 2, i.checkFieldPath)
	add("classifyConstant", 2, i.classifyConstant)
	add("getCaughtCallErrorCount", 0, func([]quickjs.Value) (quickjs.Value, error) {
		return quickjs.NewNumber(float64(i.vm.GetCaughtCallErrorCount())), nil
	})
	add("findMembers", 3, i.findMembers)
	add("importWebModule", 1, i.importWebModule)
	add("parseUrl", 2, i.parseURL)
	add("setUrlComponent", 3, i.setURLComponent)
	add("encodeUtf8", 1, i.encodeUTF8)
	add("decodeUtf8", 2, i.decodeUTF8)
	add("decodeFormComponent", 1, i.decodeFormComponent)
	add("encodeBase64", 1, i.encodeBase64)
	add("decodeBase64", 1, i.decodeBase64)
	add("applyLocale", 5, i.newLocaleFunction())
	return builder.build()
}

// convertDueTime takes 0 or NaN for no delayStartMilliseconds. A bundle that was built by release 7038974d or earlier never has one.
func convertDueTime(milliseconds, delayStartMilliseconds float64) (function.DueTime, error) {
	const maxDateMilliseconds = 8.64e15
	if !(math.Abs(milliseconds) <= maxDateMilliseconds) {
		return function.DueTime{}, function.NewUsageError("the time of a scheduled mutation must be a valid date")
	}
	dueTime := function.DueTime{Instant: time.UnixMilli(int64(math.Ceil(milliseconds)))}
	if delayStartMilliseconds > 0 {
		dueTime.DelayStart = time.UnixMilli(int64(delayStartMilliseconds))
	}
	return dueTime, nil
}

func (i *instance) scheduleMutation(arguments []quickjs.Value) (quickjs.Value, error) {
	dueTime, err := convertDueTime(arguments[0].GetNumber(), arguments[3].GetNumber())
	if err != nil {
		return quickjs.Undefined, err
	}
	name, err := i.readString(arguments[1], "the scheduled function")
	if err != nil {
		return quickjs.Undefined, err
	}
	text, err := i.appendJSON(nil, arguments[2], true)
	if err != nil {
		return quickjs.Undefined, err
	}
	id, err := i.session.Schedule(i.function.program, name, text, dueTime)
	return i.vm.NewString(id), err
}

func (i *instance) cancelMutation(arguments []quickjs.Value) (quickjs.Value, error) {
	id, err := i.readString(arguments[0], "the id of a scheduled mutation")
	if err != nil {
		return quickjs.Undefined, err
	}
	wasPending, err := i.session.Cancel(id)
	return quickjs.NewBoolean(wasPending), err
}

func (i *instance) selectIdentity(arguments []quickjs.Value) (quickjs.Value, error) {
	promise, identity := i.vm.NewPromise(), quickjs.Null
	if _, exists := i.session.GetClaim(function.AuthenticatedClaim); exists {
		identity = arguments[0]
	}
	i.vm.Fulfill(promise, identity)
	return promise.Disown(), nil
}

func (i *instance) getClaim(arguments []quickjs.Value) (quickjs.Value, error) {
	name, err := i.readString(arguments[0], "the name of a claim")
	if err != nil {
		return quickjs.Undefined, err
	}
	// The name outlives the run, and must not keep the VM's string buffer alive.
	claim, exists := i.session.GetClaim(strings.Clone(name))
	if !exists {
		return quickjs.Undefined, nil
	}
	return i.vm.ParseJSON(claim)
}

// checkImpure refuses a source of nondeterminism in a query.
func (i *instance) checkImpure(source string) error {
	if i.function == nil || !i.function.kind.Has(function.Pure) {
		return nil
	}
	return i.refuse(function.NewUsageError("a query cannot use %s, because its result must depend only on the database, "+
		"its arguments and the caller; pass the value as an argument, or store it from a mutation", source))
}

func (i *instance) getRandom([]quickjs.Value) (quickjs.Value, error) {
	if err := i.checkImpure("random numbers"); err != nil {
		return quickjs.Undefined, err
	}
	if i.random == nil {
		i.random = rand.New(rand.NewChaCha8(i.call.Seed))
	}
	return quickjs.NewNumber(i.random.Float64()), nil
}

// getSecureRandom refuses top-level code, whose seed anyone with the module's code can compute.
func (i *instance) getSecureRandom(arguments []quickjs.Value) (quickjs.Value, error) {
	if i.function == nil {
		return quickjs.Undefined, i.refuse(function.NewUsageError("top-level code cannot draw random values from crypto, since they would be " +
			"the same in every cluster; draw them inside the handler, or keep a secret in a variable"))
	}
	return i.getRandom(arguments)
}

func (i *instance) writeLog(arguments []quickjs.Value) (quickjs.Value, error) {
	// Top-level code runs again in every VM, so its output is dropped.
	if i.logLineCount++; i.function == nil || i.logLineCount > maxLogLineCount+1 {
		return quickjs.Undefined, nil
	}
	method, _ := i.readString(arguments[0], "level")
	text, _ := i.vm.GetString(arguments[1])
	var level slog.Level
	if level.UnmarshalText([]byte(method)) != nil {
		level = slog.LevelInfo // console.log
	}
	if i.logLineCount > maxLogLineCount {
		level, text = slog.LevelWarn, "further output of this run is dropped"
	}
	i.vm.BeginWait()
	defer i.vm.EndWait()
	i.call.Origin.Function = i.function.name
	i.call.Origin.ReportLog()
	i.code.logger.Log(context.Background(), level, "console", append(i.call.ListLogAttributes(), "text", truncate(redact.Abbreviate(text, maxLogLineBytes, 0), maxLogLineBytes))...)
	return quickjs.Undefined, nil
}
