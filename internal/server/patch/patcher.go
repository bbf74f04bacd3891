package patch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/value"
)

// These keep a patched query far below the limits of a run on reads, results and the batches of a scan, however often its
// rows grow: maxRowCount rows of maxRowBytes have 128 MiB.
const (
	// MaxBytes bounds the reads of a traced run, the rows of one patched read, and a patched result.
	MaxBytes = 8 << 20
	// maxRowBytes bounds a changed row.
	maxRowBytes = 32 << 10
)

// History is the stored data at several timestamps. Its methods do not block, and report false for data that they lack.
type History interface {
	// PeekValue returns the value of key, or nil if it is absent.
	PeekValue(key []byte, at kv.Timestamp) (stored []byte, isKnown bool)
	// PeekRange calls visit for each pair of span until visit returns false.
	PeekRange(span kv.Span, reverse bool, at kv.Timestamp, visit func(key, stored []byte) bool) (isKnown bool)
}

// SpanReader returns the spans of a read set in order. An iterator would cost each patch five allocations.
type SpanReader interface {
	ReadSpan() (span kv.Span, isPresent bool)
}

// Request asks for the result of a query at To, given its Result and Trace at From. To must be below the
// function.Clock.ValidUntil of that result, unless only expiries limit that and ChangedKeys is AllKeys.
type Request struct {
	History       History
	RetainedReads RetainedReads
	// RetainsReads asks to store the reads that have changed, since the next patch may be late.
	RetainsReads bool
	From, To     kv.Timestamp
	// ExtensionTime, unless 0, means that a run may see a value whose expiry has passed since then. A read with such a value needs the run.
	ExtensionTime kv.Timestamp
	// ChangedKeys contains each key of ReadSet that was written above From and at or below To.
	ChangedKeys KeyFilter
	// ReadSet has one arbitrary span in place of the spans of each call in Subqueries.
	ReadSet SpanReader
	// Subqueries has an element for each call of Recorder.AddSubquery.
	Subqueries []SubqueryChange
	Trace      Trace // if it is empty, every read must be unchanged
	Result     []byte
}

// Obstacle is a column that a function has looked at, and that has changed. Its zero value stands for any other reason for a run.
type Obstacle struct {
	RowKey   []byte
	ColumnID int
}

// Patcher holds the memory that one patch at a time reuses.
type Patcher struct {
	// Trace belongs to the result of the last successful Apply.
	Trace Trace
	// ValidUntil is the first expiry among the rows at Request.To that the last Apply has compared, or 0.
	ValidUntil kv.Timestamp
	// Edits, in order, are where that result may differ from Request.Result.
	Edits []protocol.Edit
	// Obstacle is why the last Apply has failed.
	Obstacle Obstacle

	pairs         []kv.Pair // of one read: at Request.From, then at Request.To
	pairLimit     int
	scanTimestamp kv.Timestamp
	extensionTime kv.Timestamp                  // of the request
	hasDoubt      bool                          // the current read has a value that has expired since extensionTime
	visit         func(key, stored []byte) bool // appendPair, bound once
	changes       []change
	result        []byte
}

// change is a new value of a column that the function has not looked at.
type change struct {
	rowIndex, columnID uint32
	before, after      value.Value
	isVerbatim         bool // after.Text is the JSON of a part of a Subresult
}

// tracedRead is a read in a Trace. The zero value is an untraced read.
type tracedRead struct {
	firstRowIndex, rowCount int
	flags                   ScanFlags
	lookedAt                reader // at the Columns of its first row
}

// reader is the rest of a Trace.
type reader []byte

func (r *reader) readNumber() uint64 {
	if first := (*r)[0]; first < 0x80 {
		*r = (*r)[1:]
		return uint64(first)
	}
	number, size := binary.Uvarint(*r)
	*r = (*r)[size:]
	return number
}

// Apply returns the result that a run at request.To would return, or false if that needs the run. The read set stays valid.
// An unchanged result shares the memory of request.Result.
func (p *Patcher) Apply(request *Request) (result []byte, isPatched bool) {
	defer func() {
		clear(p.pairs)
		clear(p.changes)
		p.pairs, p.changes = p.pairs[:0], p.changes[:0]
	}()
	p.Obstacle, p.ValidUntil, p.extensionTime = Obstacle{}, 0, request.ExtensionTime
	if len(request.Trace) == 0 {
		p.Trace, p.Edits = p.Trace[:0], p.Edits[:0]
		return request.Result, p.findChanges(request, nil)
	}
	holesOffset := binary.LittleEndian.Uint32(request.Trace)
	if !p.findChanges(request, reader(request.Trace[4:holesOffset])) {
		return nil, false
	}
	return p.fillHoles(request, int(holesOffset))
}

func (p *Patcher) findChanges(request *Request, reads reader) bool {
	skipCount, rowCount, calls := -1, 0, request.Subqueries
	if len(reads) > 0 {
		skipCount = int(reads.readNumber())
	}
	for span, isPresent := request.ReadSet.ReadSpan(); isPresent; span, isPresent = request.ReadSet.ReadSpan() {
		var traced tracedRead
		if skipCount == 0 {
			descriptor := reads.readNumber()
			traced = tracedRead{rowCount, int(descriptor >> flagBitCount), ScanFlags(descriptor % (1 << flagBitCount)), reads}
			for range traced.rowCount {
				reads.readNumber()
			}
			rowCount += traced.rowCount
			if len(reads) > 0 {
				skipCount = int(reads.readNumber()) + 1
			}
		}
		skipCount--
		if traced.flags&isSubquery != 0 {
			if !p.compareSubresults(calls[0], traced) {
				return false
			}
			calls = calls[1:]
		} else if request.ChangedKeys.mayOverlap(span) && !p.compareRead(request, span, traced) {
			return false
		}
	}
	return true
}

// compareRead reports whether the function cannot tell the rows of span at request.To from the rows at request.From.
func (p *Patcher) compareRead(request *Request, span kv.Span, traced tracedRead) bool {
	count, isKnown := p.readPairs(request, span, traced)
	if !isKnown || len(p.pairs) != 2*count || traced.rowCount > 0 && traced.rowCount != count {
		return false
	}
	byteCount := 0
	for index, before := range p.pairs[:count] {
		after, lookedAt := p.pairs[count+index], AllColumns
		if traced.rowCount > 0 {
			lookedAt = Columns(traced.lookedAt.readNumber())
		}
		byteCount += len(after.Value)
		switch {
		case traced.flags&KeysUnused == 0 && !bytes.Equal(before.Key, after.Key):
			return false
		case bytes.Equal(before.Value, after.Value):
		case traced.rowCount == 0 || !p.compareRows(before.Value, after, traced.firstRowIndex+index, lookedAt):
			return false
		}
	}
	return byteCount <= MaxBytes
}

// appendPairs repeats a read at a timestamp.
func (p *Patcher) appendPairs(history History, span kv.Span, traced tracedRead, at kv.Timestamp) bool {
	p.hasDoubt = false
	if span.IsPoint() {
		stored, isKnown := history.PeekValue(span.Start, at)
		stored = p.readValue(span.Start, stored, at)
		if stored != nil {
			p.pairs = append(p.pairs, kv.Pair{Key: span.Start, Value: stored})
		}
		return isKnown && !p.hasDoubt
	}
	if p.visit == nil {
		p.visit = p.appendPair
	}
	isLimited := traced.flags&Limited != 0
	p.pairLimit, p.scanTimestamp = len(p.pairs)+maxRowCount+1, at
	if isLimited {
		p.pairLimit = len(p.pairs) + traced.rowCount
	}
	return history.PeekRange(span, traced.flags&Reverse != 0, at, p.visit) && !p.hasDoubt && (isLimited || len(p.pairs) < p.pairLimit)
}

func (p *Patcher) appendPair(key, stored []byte) bool {
	if content := p.readValue(key, stored, p.scanTimestamp); content != nil {
		p.pairs = append(p.pairs, kv.Pair{Key: key, Value: content})
	}
	return len(p.pairs) < p.pairLimit
}

// compareRows appends the changes of a row, and reports whether the function has looked at none of them.
func (p *Patcher) compareRows(beforeRow value.Row, pair kv.Pair, rowIndex int, lookedAt Columns) bool {
	afterRow := value.Row(pair.Value)
	if len(afterRow) > maxRowBytes || afterRow.CheckVersion() != nil || beforeRow.CheckVersion() != nil {
		return false
	}
	beforeOffset, afterOffset := value.FirstFieldOffset, value.FirstFieldOffset
	for columnID := 0; beforeOffset < len(beforeRow) && afterOffset < len(afterRow); columnID++ {
		var before, after value.Value
		beforeOffset, afterOffset = beforeRow.ReadField(beforeOffset, &before), afterRow.ReadField(afterOffset, &after)
		switch {
		case beforeOffset == 0 || afterOffset == 0 || before.Kind != after.Kind:
			return false
		case before == after:
		case lookedAt&NewColumns(columnID) != 0:
			p.Obstacle = Obstacle{pair.Key, columnID}
			return false
		default:
			p.changes = append(p.changes, change{rowIndex: uint32(rowIndex), columnID: uint32(columnID), before: before, after: after})
		}
	}
	return beforeOffset == len(beforeRow) && afterOffset == len(afterRow)
}

// fillHoles builds the new result and p.Trace from p.changes, which are sorted by row and column.
func (p *Patcher) fillHoles(request *Request, holesOffset int) ([]byte, bool) {
	text, trace := request.Result, request.Trace
	result, copiedOffset, copiedTraceOffset := p.result[:0], 0, 0
	p.Trace, p.Edits = p.Trace[:0], p.Edits[:0]
	end := 0
	for holes := reader(trace[holesOffset:]); len(holes) > 0 && len(p.changes) > 0; {
		traceOffset := len(trace) - len(holes)
		gap, length, rowIndex, columnID := holes.readNumber(), holes.readNumber(), uint32(holes.readNumber()), uint32(holes.readNumber())
		start := end + int(gap)
		end = start + int(length)
		changed := p.findChange(rowIndex, columnID)
		if changed == nil {
			continue
		}
		result = append(result, text[copiedOffset:start]...)
		newStart := len(result)
		var isFilled bool
		result, isFilled = changed.appendAfter(result, text[start:end])
		copiedOffset = end
		if !isFilled || len(result)+len(text)-end > MaxBytes {
			return nil, false
		}
		p.Edits = append(p.Edits, protocol.Edit{BaseStart: start, BaseEnd: end, Start: newStart, End: len(result)})
		p.Trace = append(p.Trace, trace[copiedTraceOffset:traceOffset]...)
		p.Trace = hole{uint32(gap), uint32(int(gap) + len(result) - newStart), rowIndex, columnID}.appendTo(p.Trace, 0)
		copiedTraceOffset = len(trace) - len(holes)
	}
	p.Trace = append(p.Trace, trace[copiedTraceOffset:]...)
	if copiedOffset == 0 {
		return text, true
	}
	if cap(result) <= maxRowBytes {
		p.result = result
	}
	return slices.Concat(result, text[copiedOffset:]), true
}

// appendAfter appends the new text of a hole, or reports false if that needs a run.
func (c *change) appendAfter(dst, oldText []byte) ([]byte, bool) {
	if c.isVerbatim {
		return append(dst, c.after.Text...), true
	}
	// A runtime may write an array or an object differently from its stored text.
	withBefore := c.before.AppendJSON(dst)
	if c.before.Kind == value.Composite || !bytes.Equal(withBefore[len(dst):], oldText) {
		return nil, false
	}
	return c.after.AppendJSON(withBefore[:len(dst)]), true
}

func (p *Patcher) findChange(rowIndex, columnID uint32) *change {
	if rowIndex < p.changes[0].rowIndex || rowIndex > p.changes[len(p.changes)-1].rowIndex {
		return nil
	}
	index, isFound := sort.Find(len(p.changes), func(index int) int {
		return cmp.Or(cmp.Compare(rowIndex, p.changes[index].rowIndex), cmp.Compare(columnID, p.changes[index].columnID))
	})
	if !isFound {
		return nil
	}
	return &p.changes[index]
}
