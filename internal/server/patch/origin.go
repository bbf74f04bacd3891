package patch

import (
	"math"
	"sync/atomic"
	"unsafe"
)

// Origin is the row and column that a value was read from. It travels with the value in a runtime that cannot observe the
// accesses of rows. The zero Origin belongs to no row.
//
// reflect.DeepEqual and fmt must not see an Origin, or a traced run would have another result than an untraced run. So it is an
// empty slice, of which they ignore the address and the capacity. The address is the Recorder, and the capacity holds 31
// bits of the run number, 16 of the RowID and 16 of the column id. The elements have no size, so any capacity is valid.
type Origin struct {
	encoded []struct{}
	// probe holds a zero byte, which in a traced run is that of a pageProbe. An Origin precedes its value, so reflection reads this first.
	probe any
}

// Untraced is the Origin of a value of no traced row. It is not zero, since reflection can tell a nil slice from an empty slice.
var Untraced = Origin{[]struct{}{}, byte(0)}

// GetOrigin returns the Origin of a column of row.
func (r *Recorder) GetOrigin(row RowID, columnID int) Origin {
	if row == 0 {
		return Untraced
	}
	capacity := r.getRunBits()<<32 | int(row)<<16 | int(uint16(columnID))
	return Origin{unsafe.Slice((*struct{})(unsafe.Pointer(r)), capacity)[:0], r.getProbeValue(row)}
}

func (r *Recorder) getProbeValue(row RowID) any {
	if r.probe == nil && CanDetectReflection() {
		if r.probe = mapProbe(); r.probe == nil {
			r.MarkRow(row)
		}
	}
	if r.probe == nil {
		return Untraced.probe
	}
	r.usesProbe = true
	return r.probe.value
}

func (r *Recorder) getRunBits() int { return int(r.runNumber.Load() & math.MaxInt32) }

// decode returns a nil recorder unless the value belongs to a run in progress.
func (o Origin) decode() (recorder *Recorder, row RowID, columnID int) {
	capacity := cap(o.encoded)
	if capacity == 0 {
		return nil, 0, 0
	}
	recorder = (*Recorder)(unsafe.Pointer(unsafe.SliceData(o.encoded)))
	if recorder.getRunBits() != capacity>>32 {
		return nil, 0, 0
	}
	return recorder, RowID(uint16(capacity >> 16)), int(uint16(capacity))
}

// Mark records that the function has looked at the value. The goroutines of one run may call it concurrently.
func (o Origin) Mark() {
	if recorder, row, columnID := o.decode(); recorder != nil {
		atomic.OrUint64((*uint64)(&recorder.lookedAt[row-1]), uint64(NewColumns(columnID)))
	}
}

// AddHole is Recorder.AddHole for the value.
func (o Origin) AddHole(start, end int) {
	if recorder, row, columnID := o.decode(); recorder != nil {
		recorder.AddHole(row, columnID, start, end)
	}
}
