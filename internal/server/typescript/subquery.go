package typescript

import (
	"errors"
	"strings"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// runQuery implements ctx.runQuery. The subquery runs in a VM of its own, and its time counts toward the parent's limit.
func (i *instance) runQuery(arguments []quickjs.Value) (quickjs.Value, error) {
	name, err := i.readString(arguments[0], `the name in runQuery("module:export") or runQuery(api.module.export)`)
	if err != nil {
		return quickjs.Undefined, err
	}
	name = strings.Clone(name) // a shared outcome outlives the VM's string buffer
	text, err := i.appendJSON(nil, arguments[1], true)
	if err == nil {
		err = i.flushWrites()
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	result, err := i.session.RunQuery(i.function.program, name, text)
	if thrown, isThrown := errors.AsType[*function.Error](err); isThrown && thrown.IsApplicationError {
		return quickjs.Undefined, i.rethrowApplicationError(thrown)
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	return i.vm.ParseJSON(string(result))
}

func (i *instance) rethrowApplicationError(cause *function.Error) error {
	thrown, err := i.callRuntime("createApplicationError", i.vm.NewString(cause.Message), i.vm.NewString(string(cause.Data)))
	if err != nil {
		return err
	}
	return i.newHostException(thrown, cause)
}
