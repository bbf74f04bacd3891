// Package patch updates the result of a query without running its function.
//
// A run leaves a Trace. For each row that the run read, the trace has the columns that the function looked at, and the
// holes: the parts of the result that are a copy of a column. A function is deterministic, and a value that it never
// looked at cannot affect its path. So if the same reads return rows of the same number and shape, with equal values in the
// columns that were looked at, then a new run would return the same text but for the holes.
//
// Every other change, and every change to a read that the trace does not describe, needs a run.
package patch

import (
	"encoding/binary"
	"sync/atomic"
)

const (
	// maxRowCount bounds the rows that a Trace describes. Later rows of a run are untraced.
	maxRowCount = 4096
	// maxHoleCount bounds the holes of a Trace. The columns of later holes count as looked at.
	maxHoleCount = 16 * maxRowCount
)

// RowID identifies one row of one read of a run. The zero RowID is an untraced row, and may be passed to every method.
type RowID uint32

// Columns is a set of column ids. Its last bit stands for all ids from 63 on.
type Columns uint64

// AllColumns contains every column.
const AllColumns = ^Columns(0)

// NewColumns returns the set of one column.
func NewColumns(columnID int) Columns { return 1 << min(columnID, 63) }

// ScanFlags describes how a run has read a range of a primary index, or the result of a subquery.
type ScanFlags uint8

// The flags of a scan.
const (
	Reverse ScanFlags = 1 << iota
	// Limited means that the scan stopped at its last row, and so does not depend on what follows that row.
	Limited
	// KeysUnused means that the run depends on the keys of the rows only through their columns: neither a cursor nor a
	// later scan starts at such a key. Other rows may then take their positions.
	KeysUnused
	// isSubquery marks the call of a subquery, whose spans count as one.
	isSubquery
	flagBitCount = iota
)

// Whole is the only flag that Recorder.TraceSubresult takes. It shares the bit of a flag of scans.
const Whole = Reverse

// Trace is the encoded record of one run. It has no pointers. Its numbers after the first are varints:
//
//	the offset of the holes, in 4 bytes
//	for each traced read: the number of untraced spans before it, its row count and ScanFlags, and the Columns of each row
//	for each hole: its distance from the previous hole, its length, the index of its row, and its column id
type Trace []byte

// SpanCounter is the snapshot of a run.
type SpanCounter interface {
	// CountSpans returns the number of spans in the read set so far.
	CountSpans() int
}

// Recorder builds the Trace of one run at a time. A nil Recorder records nothing.
type Recorder struct {
	snapshot   SpanCounter
	runNumber  atomic.Uint32
	isComplete bool
	reads      []read
	lookedAt   []Columns // by row index, which is the RowID less 1
	holes      []hole
	// skippedSpanCount is the number of spans in the snapshot that have no index in the trace: those of the callers of a
	// subquery, and all but one for each call.
	skippedSpanCount int
	subresult        *Subresult // of the last read, until TraceSubresult
	probe            *pageProbe // or nil
	usesProbe        bool       // an Origin of this run points to probe
}

type read struct {
	spanIndex, rowCount int
	flags               ScanFlags
}

type hole struct{ start, end, rowIndex, columnID uint32 }

// Begin starts the record of a run.
func (r *Recorder) Begin(snapshot SpanCounter) {
	r.snapshot, r.isComplete, r.reads, r.lookedAt, r.holes = snapshot, false, r.reads[:0], r.lookedAt[:0], r.holes[:0]
	r.skippedSpanCount, r.usesProbe = snapshot.CountSpans(), false
}

// End makes every Origin of the run inert.
func (r *Recorder) End() {
	r.runNumber.Add(1)
	r.subresult = nil
}

// AddRead describes the last span of the read set, from which the run got rowCount rows, at least 1. The rows have
// consecutive ids from the returned id on, unless that is 0.
func (r *Recorder) AddRead(rowCount int, flags ScanFlags) RowID {
	if r == nil || len(r.lookedAt)+rowCount > maxRowCount {
		return 0
	}
	r.reads, r.subresult = append(r.reads, read{r.getLastSpanIndex(), rowCount, flags}), nil
	return r.addRows(rowCount)
}

func (r *Recorder) getLastSpanIndex() int { return r.snapshot.CountSpans() - r.skippedSpanCount - 1 }

func (r *Recorder) addRows(count int) (first RowID) {
	first = RowID(len(r.lookedAt) + 1)
	r.lookedAt = append(r.lookedAt, make([]Columns, count)...)
	return first
}

// AddSubquery describes the last spanCount spans of the read set, which a subquery has read to return result. The function
// counts as having looked at all of result, unless TraceSubresult follows.
func (r *Recorder) AddSubquery(result *Subresult, spanCount int) {
	r.skippedSpanCount += spanCount - 1
	r.reads, r.subresult = append(r.reads, read{r.getLastSpanIndex(), 0, isSubquery}), result
}

// TraceSubresult is AddRead for the result that a subquery has just returned, which has rowCount rows.
func (r *Recorder) TraceSubresult(result *Subresult, rowCount int, flags ScanFlags) RowID {
	if r == nil || r.subresult != result || len(r.lookedAt)+rowCount > maxRowCount {
		return 0
	}
	last := &r.reads[len(r.reads)-1]
	last.rowCount, last.flags, r.subresult = rowCount, isSubquery|flags, nil
	return r.addRows(rowCount)
}

// MarkKeys withdraws KeysUnused from the scan that returned row.
func (r *Recorder) MarkKeys(row RowID) {
	if row == 0 {
		return
	}
	index := len(r.reads) - 1
	for precedingCount := len(r.lookedAt) - r.reads[index].rowCount; precedingCount >= int(row); precedingCount -= r.reads[index].rowCount {
		index--
	}
	r.reads[index].flags &^= KeysUnused
}

// MarkColumns records that the function has looked at columns of row.
func (r *Recorder) MarkColumns(row RowID, columns Columns) {
	if row != 0 {
		r.lookedAt[row-1] |= columns
	}
}

// MarkColumn is MarkColumns for one column.
func (r *Recorder) MarkColumn(row RowID, columnID int) { r.MarkColumns(row, NewColumns(columnID)) }

// MarkRow is MarkColumns for all columns.
func (r *Recorder) MarkRow(row RowID) { r.MarkColumns(row, AllColumns) }

// AddHole records that the bytes of the result from start to end are the JSON of a column of row. A hole that does not
// follow the previous hole counts as a look at its column.
func (r *Recorder) AddHole(row RowID, columnID, start, end int) {
	switch {
	case row == 0:
	case len(r.holes) == maxHoleCount || len(r.holes) > 0 && int(r.holes[len(r.holes)-1].end) > start:
		r.MarkColumn(row, columnID)
	default:
		r.holes = append(r.holes, hole{uint32(start), uint32(end), uint32(row - 1), uint32(columnID)})
	}
}

// Complete declares that the runtime has reported every use of every row. Without it, the run has no Trace.
func (r *Recorder) Complete() {
	if r != nil {
		r.isComplete = true
	}
}

// Discard withdraws Complete.
func (r *Recorder) Discard() {
	if r != nil {
		r.isComplete = false
	}
}

// AppendTrace appends the Trace of the run to the empty dst, or nothing if the run has none, as after it has used reflection on an Origin.
func (r *Recorder) AppendTrace(dst Trace) Trace {
	if r.usesProbe && r.probe.takeRead() {
		r.Discard()
	}
	if !r.isComplete || len(r.reads) == 0 {
		return dst
	}
	dst = binary.LittleEndian.AppendUint32(dst, 0)
	nextSpanIndex, rows := 0, r.lookedAt
	for _, traced := range r.reads {
		dst = binary.AppendUvarint(dst, uint64(traced.spanIndex-nextSpanIndex))
		dst = binary.AppendUvarint(dst, uint64(traced.rowCount)<<flagBitCount|uint64(traced.flags))
		for _, columns := range rows[:traced.rowCount] {
			dst = binary.AppendUvarint(dst, uint64(columns))
		}
		nextSpanIndex, rows = traced.spanIndex+1, rows[traced.rowCount:]
	}
	binary.LittleEndian.PutUint32(dst, uint32(len(dst)))
	var offset uint32
	for _, copied := range r.holes {
		if r.lookedAt[copied.rowIndex]&NewColumns(int(copied.columnID)) == 0 {
			dst, offset = copied.appendTo(dst, offset), copied.end
		}
	}
	return dst
}

func (h hole) appendTo(dst Trace, previousEnd uint32) Trace {
	for _, number := range [...]uint32{h.start - previousEnd, h.end - h.start, h.rowIndex, h.columnID} {
		dst = binary.AppendUvarint(dst, uint64(number))
	}
	return dst
}
