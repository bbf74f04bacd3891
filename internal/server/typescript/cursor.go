package typescript

import (
	"github.com/readset/readset/internal/server/table"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// cursor is the state of one for await loop. It buffers no rows, so each step sees every earlier write.
type cursor struct {
	rows     *selection
	iterator *table.Iterator // nil once closed
}

// openCursor takes a Selection, and returns the index of a new cursor in run.cursors.
func (i *instance) openCursor(arguments []quickjs.Value) (quickjs.Value, error) {
	rows, err := i.readSelection(arguments[0])
	if err != nil {
		return quickjs.Undefined, err
	}
	iterator, err := i.session.Scan(&rows.query, table.LoopBatchSize)
	if err != nil {
		return quickjs.Undefined, err
	}
	i.cursors = append(i.cursors, &cursor{rows: rows, iterator: iterator})
	return quickjs.NewNumber(float64(len(i.cursors) - 1)), nil
}

// findCursor returns a closed cursor unless index is that of an open one.
func (i *instance) findCursor(index quickjs.Value) *cursor {
	if number := index.GetNumber(); number >= 0 && number < float64(len(i.cursors)) && i.cursors[int(number)] != nil {
		return i.cursors[int(number)]
	}
	return new(cursor)
}

func (i *instance) closeCursor(arguments []quickjs.Value) (quickjs.Value, error) {
	if closed := i.findCursor(arguments[0]); closed.iterator != nil {
		closed.iterator.Close()
		closed.iterator, i.cursors[int(arguments[0].GetNumber())] = nil, nil
	}
	return quickjs.Undefined, nil
}

// advanceCursor returns a settled promise of the next iterator result. The end and an error close the cursor.
func (i *instance) advanceCursor(arguments []quickjs.Value) (quickjs.Value, error) {
	current := i.findCursor(arguments[0])
	object, err := i.readAcceptedRow(current)
	if object != quickjs.Undefined {
		return i.iteratorResult.Build(i.vm, object, false), nil
	}
	if _, _ = i.closeCursor(arguments); err == nil {
		return i.iteratorResult.Build(i.vm, quickjs.Undefined, true), nil
	}
	promise := i.vm.NewPromise()
	return promise, i.settle(promise, quickjs.Undefined, err, nil)
}

// readAcceptedRow returns the next row that the filter accepts, or undefined at the end or with an error.
func (i *instance) readAcceptedRow(source *cursor) (quickjs.Value, error) {
	for {
		// Both the flush and the filter may run JavaScript that closes the cursor.
		if err := i.flushWrites(); err != nil || source.iterator == nil {
			return quickjs.Undefined, err
		}
		row, err := source.iterator.Next()
		if err != nil || row == nil {
			return quickjs.Undefined, err
		}
		if object, err := i.filterRow(source.rows, row); err != nil || object != quickjs.Undefined {
			return object, err
		}
	}
}
