package typescript

import (
	"errors"
	"strings"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript/quickjs"
	"github.com/readset/readset/internal/server/value"
)

type operationKind uint8

const (
	operationGet operationKind = iota
	operationInsert
	operationPatch
	operationReplace
	operationDelete
)

var operationSignatures = [...]string{
	operationGet:     "get(table, key)",
	operationInsert:  "insert(table, row)",
	operationPatch:   "patch(table, key, fields)",
	operationReplace: "replace(table, key, row)",
	operationDelete:  "delete(table, key)",
}

// operation is a call of ctx.db on one row, with its arguments copied out of the VM.
type operation struct {
	kind        operationKind
	table       *schema.Table
	key         []value.Value // empty for an insert that generates its key
	assignments []table.Assignment
	promise     quickjs.Value
	site        quickjs.CallSite
}

// operationQueue defers operations until JavaScript has nothing else to do, so that all the rows
// of a Promise.all are fetched in one storage round trip. They execute in call order. When they
// execute does not depend on what is cached, which keeps a run deterministic.
type operationQueue struct {
	operations []operation
	nextIndex  int           // of the first operation that has not started
	keys       []value.Value // backs operation.key
	hasWrite   bool
	sizeBytes  int
}

// A queue that reaches one of these sizes is flushed at once.
const (
	maxQueuedCount = 4096
	maxQueuedBytes = 16 << 20
)

func (q *operationQueue) isEmpty() bool { return q.nextIndex == len(q.operations) }

func (q *operationQueue) reset() {
	clear(q.operations)
	clear(q.keys)
	*q = operationQueue{operations: q.operations[:0], keys: q.keys[:0]}
}

// newEnqueuer returns the method of ctx.db that queues one kind of operation. Its last parameter detects options, of
// which it supports none.
func (i *instance) newEnqueuer(kind operationKind) quickjs.HostFunction {
	return func(arguments []quickjs.Value) (quickjs.Value, error) {
		arguments, extraArguments := arguments[:len(arguments)-1], arguments[len(arguments)-1:]
		if extraArguments[0].Kind() == quickjs.KindObject {
			name, _, _ := strings.Cut(operationSignatures[kind], "(")
			if _, err := i.callRuntime("refuseExtraArguments", i.vm.NewString(name), i.vm.NewArray(extraArguments)); err != nil {
				return quickjs.Undefined, err
			}
		}
		pending := operation{kind: kind, promise: i.vm.NewPromise(), site: i.vm.GetCallSite()}
		if err := i.readOperation(&pending, arguments); err != nil {
			return pending.promise, i.settle(pending.promise, quickjs.Undefined, err, nil)
		}
		q := &i.operations
		q.operations = append(q.operations, pending)
		q.hasWrite = q.hasWrite || kind != operationGet
		if len(q.operations) < maxQueuedCount && q.sizeBytes < maxQueuedBytes {
			return pending.promise, i.session.ReserveMemory(q.sizeBytes)
		}
		return pending.promise.Retain(), i.flushOperations()
	}
}

func (i *instance) readOperation(pending *operation, arguments []quickjs.Value) (err error) {
	if arguments[len(arguments)-1].Kind() == quickjs.KindUndefined {
		return function.NewUsageError("the last argument of db.%s is undefined", operationSignatures[pending.kind])
	}
	if pending.table, err = i.findTable(arguments[0]); err != nil {
		return err
	}
	// These conversions come first: they may run JavaScript, which may use the queue.
	if pending.kind != operationGet && pending.kind != operationDelete {
		if pending.assignments, err = i.readAssignments(pending.table, arguments[len(arguments)-1]); err != nil {
			return err
		}
	}
	key := arguments[1]
	if pending.kind != operationInsert {
		if key, err = i.normalizeKey(key); err != nil {
			return err
		}
	}
	q := &i.operations
	start := len(q.keys)
	if pending.kind == operationInsert {
		q.keys = appendAssignedKey(q.keys, pending.table, pending.assignments)
	} else if q.keys, err = i.appendKey(q.keys, key); err != nil {
		q.keys = q.keys[:start]
		return prefixError(err, "the primary key of table %q: ", pending.table.Name)
	}
	pending.key = q.keys[start:]
	for _, component := range pending.key {
		q.sizeBytes += len(component.Text)
	}
	for _, assignment := range pending.assignments {
		q.sizeBytes += len(assignment.Value.Text)
	}
	return nil
}

func (i *instance) findTable(name quickjs.Value) (*schema.Table, error) {
	if i.lastTable != nil && name == i.lastTableName {
		return i.lastTable, nil
	}
	text, err := i.readString(name, "the name of a table")
	if err != nil {
		return nil, err
	}
	if i.lastTable, err = i.function.program.tables.FindTable(text); err == nil {
		i.vm.Release(i.lastTableName)
		i.lastTableName = name.Retain()
	}
	return i.lastTable, err
}

// appendAssignedKey appends the primary key fields that assignments sets.
func appendAssignedKey(key []value.Value, target *schema.Table, assignments []table.Assignment) []value.Value {
	for _, column := range target.Primary.Columns {
		for _, assignment := range assignments {
			if assignment.ColumnID == column.ID {
				key = append(key, assignment.Value)
			}
		}
	}
	return key
}

// flushWrites makes the queued writes visible to a scan.
func (i *instance) flushWrites() error {
	if !i.operations.hasWrite {
		return nil
	}
	return i.flushOperations()
}

// flushOperations executes the queue and settles its promises.
func (i *instance) flushOperations() error {
	q := &i.operations
	if waiting := q.operations[q.nextIndex:]; len(waiting) > 1 {
		for index := range waiting {
			_ = i.session.AddPrefetch(waiting[index].table, waiting[index].key) // executing it reports a malformed key
		}
	}
	err := i.session.Prefetch()
	// Creating an Error may run JavaScript that flushes the rest of the queue.
	for err == nil && !q.isEmpty() {
		pending := q.operations[q.nextIndex]
		q.nextIndex++
		var result quickjs.Value
		result, err = i.executeOperation(&pending)
		err = i.settle(pending.promise, result, err, &pending.site)
		i.vm.Recycle(pending.promise)
	}
	q.reset()
	return err
}

func (i *instance) executeOperation(pending *operation) (quickjs.Value, error) {
	target := pending.table
	switch pending.kind {
	case operationGet:
		row, err := i.session.Get(target, pending.key)
		if err != nil {
			return quickjs.Undefined, err
		}
		return i.newRow(target, row)
	case operationInsert:
		fields := pending.listFields()
		if err := i.session.Insert(target, fields); err != nil {
			return quickjs.Undefined, err
		}
		return i.newKey(target.Primary, fields), nil
	case operationPatch:
		return quickjs.Undefined, i.session.Patch(target, pending.key, pending.assignments)
	case operationReplace:
		return quickjs.Undefined, i.session.Replace(target, pending.key, pending.listFields(), i.code.definition.FindTable(target.Name))
	default:
		existed, err := i.session.Delete(target, pending.key)
		return quickjs.NewBoolean(existed), err
	}
}

// listFields returns the assignments as a whole row.
func (o *operation) listFields() []value.Value {
	fields := make([]value.Value, len(o.table.Columns))
	for _, assignment := range o.assignments {
		fields[assignment.ColumnID] = assignment.Value
	}
	return fields
}

// settle fulfills promise with result, whose reference it takes over, or rejects it with err. It returns an error that ends the run.
func (i *instance) settle(promise, result quickjs.Value, err error, site *quickjs.CallSite) error {
	if err == nil {
		i.vm.Fulfill(promise, result)
		i.vm.Recycle(result)
		return nil
	}
	err = i.toException(err, site)
	if exception, isCatchable := errors.AsType[*quickjs.Exception](err); isCatchable {
		i.vm.Reject(promise, exception)
		return nil
	}
	return err
}
