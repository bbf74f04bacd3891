// Package application holds the queries and mutations that the simulation runs. Each is a pure
// function of its Call and a snapshot, and outputs everything that it read, so running it again on
// a model of the database checks every read.
//
// The data is TableCount independent tables. A table has rows, an index of its rows by group, and
// one contended counter.
package application

import (
	"fmt"
	"strings"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
)

// The dimensions of the data. They are small, so that transactions conflict.
const (
	TableCount = 2
	RowCount   = 12
	GroupCount = 3
	// maxGroupSize is the constraint that InsertIfRoom keeps, and a phantom would break.
	maxGroupSize = 3
	// UserClaim is the identity claim that Personal reads.
	UserClaim = "user"
)

// Operation selects a function.
type Operation string

// The mutations.
const (
	Put          Operation = "put"          // writes Row into Group
	Insert       Operation = "insert"       // Put, but throws if Row exists; it may assume that it does not
	Delete       Operation = "delete"       // deletes Row
	Claim        Operation = "claim"        // moves the first row of Group to the next group; throws if there is none
	InsertIfRoom Operation = "insertIfRoom" // Put, unless Group is full
	Copy         Operation = "copy"         // reads OtherRow of OtherTable, then Put
	Increment    Operation = "increment"    // adds 1 to the counter
	Overwrite    Operation = "overwrite"    // writes a key without reading

	PutExpiring Operation = "putExpiring" // Put of a row and an index entry that expire at Deadline
	PutInTime   Operation = "putInTime"   // Put, but throws once Deadline has passed
)

// The queries.
const (
	GetRow   Operation = "getRow"   // throws if Row is absent
	List     Operation = "list"     // the first Limit rows of Group
	Counter  Operation = "counter"  // the counter
	Dump     Operation = "dump"     // every key of Table
	Personal Operation = "personal" // reads Row, and only if it exists the user's claim and row
)

// Mutations and Queries list the operations of each kind.
var (
	Mutations = []Operation{Put, Insert, Delete, Claim, InsertIfRoom, Copy, Increment, Overwrite}
	// TimedMutations adds those that depend on time.
	TimedMutations = append([]Operation{PutExpiring, PutExpiring, PutExpiring, PutExpiring, PutInTime, PutInTime}, Mutations...)
	Queries        = []Operation{GetRow, List, Counter, Dump, Personal}
)

// Call is an operation and its arguments.
type Call struct {
	Operation            Operation
	Table, Row, Group    int
	OtherTable, OtherRow int
	Limit                int // 0 means none
	Reverse              bool
	Deadline             kv.Timestamp `json:",omitempty"`
	Tag                  int          // part of each written value, and unique per mutation
	User                 int          `json:"-"` // travels in the identity
}

// GetTableSpan returns all keys of a table.
func GetTableSpan(table int) kv.Span {
	prefix := []byte{kv.TablePrefix, byte('A' + table)}
	return kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}
}

func formatKey(table int, format string, arguments ...any) []byte {
	return fmt.Appendf(GetTableSpan(table).Start, format, arguments...)
}

// GetRowKey returns the key of a row.
func GetRowKey(table, row int) []byte { return formatKey(table, "row%02d", row) }

func getCounterKey(table int) []byte { return formatKey(table, "counter") }
func getNoteKey(table int) []byte    { return formatKey(table, "note") }
func getIndexKey(table, group, row int) []byte {
	return formatKey(table, "group%d\x00%02d", group, row)
}

// ListKeys returns every key that a mutation can write, in order.
func ListKeys() (keys [][]byte) {
	for table := range TableCount {
		keys = append(keys, getCounterKey(table))
		for index := range GroupCount * RowCount {
			keys = append(keys, getIndexKey(table, index/RowCount, index%RowCount))
		}
		keys = append(keys, getNoteKey(table))
		for row := range RowCount {
			keys = append(keys, GetRowKey(table, row))
		}
	}
	return keys
}

// Result is the comparable outcome of a run.
type Result struct {
	CatalogVersion uint64 // of the code that ran
	IsThrown       bool
	Output         string
}

// Execution is everything that a run produced.
type Execution struct {
	Result       Result
	Writes       []kv.Pair
	HasReadClaim bool
}

// run stops reading at the snapshot's first error.
type run struct {
	Execution
	call     Call
	snapshot function.Snapshot
	output   strings.Builder
	err      error
}

// Execute runs call. The error is the snapshot's.
func Execute(call Call, catalogVersion uint64, snapshot function.Snapshot) (Execution, error) {
	r := &run{call: call, snapshot: snapshot}
	r.dispatch()
	r.Result.CatalogVersion, r.Result.Output = catalogVersion, r.output.String()
	return r.Execution, r.err
}

func (r *run) dispatch() {
	call := r.call
	switch call.Operation {
	case Put:
		r.putRow(call.Row, call.Group)
	case PutExpiring:
		r.putRow(call.Row, call.Group)
		for index, write := range r.Writes {
			r.Writes[index].Value = kv.AddExpiry(write.Value, call.Deadline)
		}
	case PutInTime:
		if r.Result.IsThrown = r.snapshot.GetClock().IsPast(call.Deadline); !r.Result.IsThrown {
			r.putRow(call.Row, call.Group)
		}
	case Insert:
		r.insertRow()
	case Delete:
		r.deleteIndexEntry(call.Row, -1)
		r.write(GetRowKey(call.Table, call.Row), nil)
	case Claim:
		rows := r.scanGroup(1)
		if r.Result.IsThrown = len(rows) == 0; !r.Result.IsThrown {
			r.putRow(rows[0], (call.Group+1)%GroupCount)
		}
	case InsertIfRoom:
		if len(r.scanGroup(0)) < maxGroupSize {
			r.putRow(call.Row, call.Group)
		}
	case Copy:
		r.get(GetRowKey(call.OtherTable, call.OtherRow))
		r.putRow(call.Row, call.Group)
	case Increment:
		r.write(getCounterKey(call.Table), fmt.Append(nil, parseNumber(r.get(getCounterKey(call.Table)))+1))
	case Overwrite:
		r.write(getNoteKey(call.Table), fmt.Append(nil, call.Tag))
	case GetRow:
		r.Result.IsThrown = r.get(GetRowKey(call.Table, call.Row)) == nil
	case List:
		r.listGroup()
	case Counter:
		r.get(getCounterKey(call.Table))
	case Dump:
		r.scan(GetTableSpan(call.Table), 0)
	case Personal:
		if r.HasReadClaim = r.get(GetRowKey(call.Table, call.Row)) != nil; r.HasReadClaim {
			r.get(GetRowKey(call.Table, call.User))
		}
	}
}

// parseNumber returns the decimal number at the start of text, or 0.
func parseNumber(text []byte) (number int) {
	for _, digit := range decodeRow(text) {
		if digit < '0' || digit > '9' {
			break
		}
		number = 10*number + int(digit-'0')
	}
	return number
}

func (r *run) printPair(key, value []byte) {
	r.output.WriteString(strings.ReplaceAll(string(key[1:]), "\x00", ".") + "=" + string(decodeRow(value)) + " ")
}

func (r *run) get(key []byte) (value []byte) {
	if r.err == nil {
		value, r.err = r.snapshot.Get(key)
		r.printPair(key, value)
	}
	return value
}

func (r *run) scan(span kv.Span, limit int) (values [][]byte) {
	if r.err == nil {
		r.err = r.snapshot.Scan(span, r.call.Reverse, limit, func(key, value []byte) bool {
			r.printPair(key, value)
			values = append(values, value)
			return len(values) != limit
		})
	}
	return values
}

func (r *run) scanGroup(limit int) (rows []int) {
	prefix := formatKey(r.call.Table, "group%d", r.call.Group)
	for _, value := range r.scan(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, limit) {
		rows = append(rows, parseNumber(value))
	}
	return rows
}

func (r *run) listGroup() {
	var keys [][]byte
	for _, row := range r.scanGroup(r.call.Limit) {
		keys = append(keys, GetRowKey(r.call.Table, row))
	}
	if r.err == nil && r.call.Reverse { // the other direction covers reads without a prefetch
		r.err = r.snapshot.Prefetch(keys)
	}
	for _, key := range keys {
		r.get(key)
	}
}

func (r *run) write(key, value []byte) {
	r.Writes = append(r.Writes, kv.Pair{Key: key, Value: value})
}

// deleteIndexEntry deletes the entry of a row that exists and is not in keptGroup.
func (r *run) deleteIndexEntry(row, keptGroup int) {
	if value := r.get(GetRowKey(r.call.Table, row)); value != nil && parseNumber(value) != keptGroup {
		r.write(getIndexKey(r.call.Table, parseNumber(value), row), nil)
	}
}

func (r *run) putRow(row, group int) {
	r.deleteIndexEntry(row, group)
	r.writeRow(row, group)
}

func (r *run) insertRow() {
	key := GetRowKey(r.call.Table, r.call.Row)
	var value []byte
	value, r.err = r.snapshot.GetBeforeWrite(key)
	r.printPair(key, value)
	if r.Result.IsThrown = value != nil; !r.Result.IsThrown {
		r.writeRow(r.call.Row, r.call.Group)
	}
}

func (r *run) writeRow(row, group int) {
	r.write(getIndexKey(r.call.Table, group, row), fmt.Appendf(nil, "%d#%d", row, r.call.Tag))
	r.write(GetRowKey(r.call.Table, row), encodeRow(fmt.Sprintf("%d#%d", group, r.call.Tag)))
}
