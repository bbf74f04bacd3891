package typescript

import (
	"errors"
	"strings"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/patch"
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
	thrown, isThrown := errors.AsType[*function.Error](err)
	if isThrown && thrown.IsUnsupported {
		return quickjs.Undefined, &refusal{thrown}
	}
	if isThrown && thrown.IsApplicationError {
		return quickjs.Undefined, i.rethrowApplicationError(thrown)
	}
	if err != nil {
		return quickjs.Undefined, err
	}
	return i.newSubqueryResult(result)
}

// newSubqueryResult makes the members of an object, or of the objects in an array, lazy properties. A parent that only
// includes them in its result neither parses nor encodes them, which would cost more than the run of most subqueries.
func (i *instance) newSubqueryResult(result *patch.Subresult) (quickjs.Value, error) {
	i.trace.tracedBytes += len(result.Text)
	if i.trace.tracedBytes > maxTracedBytes || result.GetRows() == nil {
		return i.vm.ParseJSON(string(result.Text))
	}
	rows := result.GetRows()
	id, elements := i.call.Recorder.TraceSubresult(result, len(rows), 0), make([]quickjs.Value, len(rows))
	for index, row := range rows {
		var err error
		elements[index], err = i.newSubqueryRow(row, id)
		if err != nil {
			return quickjs.Undefined, err
		}
		if id != 0 {
			id++
		}
	}
	if result.IsArray() {
		return i.vm.NewArray(elements), nil
	}
	return elements[0], nil
}

func (i *instance) newSubqueryRow(row patch.SubresultRow, id patch.RowID) (quickjs.Value, error) {
	if row.Text != "" {
		return i.vm.ParseJSON(row.Text)
	}
	names, members := make([]quickjs.Atom, len(row.Members)), make([]quickjs.Value, len(row.Members))
	for index, member := range row.Members {
		names[index], members[index] = i.vm.NewAtom(member.Name), quickjs.Null
		if !member.IsNull() {
			members[index] = i.trace.newLazyMember(id, index, member.Text)
		}
	}
	return i.vm.NewObject(i.vm.NewLazyShape(names, members), members), nil
}

func (i *instance) rethrowApplicationError(cause *function.Error) error {
	message, data := i.vm.NewString(cause.Message), i.vm.NewString(string(cause.Data))
	thrown, err := i.callRuntime("createApplicationError", message, data)
	i.vm.Recycle(message, data)
	if err != nil {
		return err
	}
	return i.newHostException(thrown, cause)
}
