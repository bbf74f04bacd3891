package patch

import "sync/atomic"

// Origin is the row and column that a value was read from. It travels with the value in a runtime that cannot observe the
// accesses of rows. The zero Origin belongs to no row.
type Origin struct {
	recorder      *Recorder
	runNumber     uint32
	row, columnID uint16
}

// Untraced is the Origin of a value of an untraced row. It is not zero, so that reflect.Value.IsZero cannot tell whether a
// run is traced.
var Untraced = Origin{runNumber: 1}

// GetOrigin returns the Origin of a column of row.
func (r *Recorder) GetOrigin(row RowID, columnID int) Origin {
	if row == 0 {
		return Untraced
	}
	return Origin{r, r.runNumber.Load(), uint16(row), uint16(columnID)}
}

func (o Origin) isCurrent() bool {
	return o.recorder != nil && o.recorder.runNumber.Load() == o.runNumber
}

// Mark records that the function has looked at the value. The goroutines of one run may call it concurrently.
func (o Origin) Mark() {
	if o.isCurrent() {
		atomic.OrUint64((*uint64)(&o.recorder.lookedAt[o.row-1]), uint64(NewColumns(int(o.columnID))))
	}
}

// AddHole is Recorder.AddHole for the value.
func (o Origin) AddHole(start, end int) {
	if o.isCurrent() {
		o.recorder.AddHole(RowID(o.row), int(o.columnID), start, end)
	}
}
