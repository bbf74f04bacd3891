package transfer

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

const (
	// defaultRunKeyCount is the number of keys that are sorted in memory at once.
	defaultRunKeyCount = 1 << 19
	keyUseBytes        = 32
	// mergeBufferBytes is shared by all runs.
	mergeBufferBytes = 32 << 20
)

// keyUse says that a row has a primary key, or an entry of a unique index.
type keyUse struct {
	hash        xxh3.Uint128 // of the table and the key
	lineNumber  uint64
	sourceIndex uint32
	indexNumber uint32 // 0 for the primary key, or else 1 more than the position in schema.Table.Indexes
}

func compareKeyUses(a, b keyUse) int {
	if a.hash.Hi != b.hash.Hi {
		return cmp.Compare(a.hash.Hi, b.hash.Hi)
	}
	return cmp.Or(cmp.Compare(a.hash.Lo, b.hash.Lo), cmp.Compare(a.sourceIndex, b.sourceIndex), cmp.Compare(a.lineNumber, b.lineNumber))
}

// listKeyUses returns the keys of rows. A row that repeats a key of the same batch is marked as incomplete, since the server would
// compare it with the earlier row instead of the stored one.
func listKeyUses(source *Source, sourceIndex int, rows []row) (uses []keyUse) {
	target, seed, isUsed := source.table, xxh3.HashString(source.TableName), make(map[xxh3.Uint128]bool, len(rows))
	addUse := func(current *row, key []byte, indexNumber int) (isRepeated bool) {
		hash := xxh3.Hash128Seed(key, seed)
		uses = append(uses, keyUse{hash, uint64(current.lineNumber), uint32(sourceIndex), uint32(indexNumber)})
		isRepeated, isUsed[hash] = isUsed[hash], true
		current.isIncomplete = current.isIncomplete || isRepeated
		return isRepeated
	}
	var primaryKey []byte
	for index := range rows {
		current := &rows[index]
		isAbsent := func(column *schema.Column) bool { return current.fields[column.ID].Kind == value.Absent }
		if current.fields == nil || slices.ContainsFunc(target.Primary.Columns, isAbsent) {
			continue
		}
		if primaryKey = target.Primary.AppendKey(primaryKey[:0], current.fields); !addUse(current, primaryKey, 0) {
			for unique, key := range target.ListExclusiveKeys(current.fields) {
				addUse(current, key, 1+slices.Index(target.Indexes, unique))
			}
		}
	}
	return uses
}

// listMergedKeyUses returns the keys that listKeyUses cannot know, since they include stored values. lineNumbers are those of the request.
func listMergedKeyUses(source *Source, sourceIndex int, lineNumbers []int, keys []bulk.MergedKey) (uses []keyUse) {
	for _, key := range keys {
		position := slices.IndexFunc(source.table.Indexes, func(index *schema.Index) bool { return index.Name == key.IndexName })
		if position >= 0 { // or else a deploy has added the index since the import began
			hash := xxh3.Hash128Seed(slices.Concat(source.table.Indexes[position].Prefix, key.Suffix), xxh3.HashString(source.TableName))
			uses = append(uses, keyUse{hash, uint64(lineNumbers[key.RowIndex]), uint32(sourceIndex), uint32(1 + position)})
		}
	}
	return uses
}

// describeDuplicate returns the problem of a later use of the key of first.
func describeDuplicate(sources []*Source, first, later keyUse) problem {
	origin := fmt.Sprintf("line %d of %s", first.lineNumber, sources[first.sourceIndex].Name)
	if later.indexNumber == 0 {
		return newProblem(int(later.lineNumber), "%s has the same primary key", origin)
	}
	return newProblem(int(later.lineNumber), "%s", sources[later.sourceIndex].table.Indexes[later.indexNumber-1].DescribeDuplicate(origin))
}

// keyLog finds the keys that several rows use, by an external merge sort. Its method add is safe for concurrent use.
type keyLog struct {
	runKeyCount int

	mutex    sync.Mutex
	pending  []keyUse
	file     *os.File // nil until the first run is written
	fileSize int64
	runs     []*io.SectionReader
}

func newScratchError(err error) error {
	return fmt.Errorf("the check needs %d bytes for each key in a temporary file; set TMPDIR to a directory with enough space: %w", keyUseBytes, err)
}

func (l *keyLog) add(uses []keyUse) error {
	l.mutex.Lock()
	if l.pending = append(l.pending, uses...); len(l.pending) < l.runKeyCount {
		l.mutex.Unlock()
		return nil
	}
	run := l.pending
	l.pending = make([]keyUse, 0, cap(run))
	l.mutex.Unlock()

	slices.SortFunc(run, compareKeyUses)
	encoded := make([]byte, 0, len(run)*keyUseBytes)
	for _, use := range run {
		for _, field := range [...]uint64{use.hash.Hi, use.hash.Lo, use.lineNumber, uint64(use.sourceIndex)<<32 | uint64(use.indexNumber)} {
			encoded = binary.LittleEndian.AppendUint64(encoded, field)
		}
	}
	if err := l.writeRun(encoded); err != nil {
		return newScratchError(err)
	}
	return nil
}

func (l *keyLog) writeRun(encoded []byte) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil {
		if l.file, err = os.CreateTemp("", "readset-import-"); err != nil {
			return err
		}
		if err := os.Remove(l.file.Name()); err != nil { // so that no end of the process leaves it behind
			return err
		}
	}
	l.runs = append(l.runs, io.NewSectionReader(l.file, l.fileSize, int64(len(encoded))))
	l.fileSize += int64(len(encoded))
	_, err = l.file.Write(encoded)
	return err
}

func (l *keyLog) close() {
	if l.file != nil {
		_ = l.file.Close() // its contents are no longer needed
	}
}

// findDuplicates calls report for each use of a key but the first.
func (l *keyLog) findDuplicates(report func(first, later keyUse)) error {
	slices.SortFunc(l.pending, compareKeyUses)
	var first keyUse
	for use, err := range l.mergeRuns() {
		switch {
		case err != nil:
			return newScratchError(err)
		case first.lineNumber != 0 && use.hash == first.hash:
			report(first, use)
		default:
			first = use
		}
	}
	return nil
}

// mergeRuns iterates over the runs and pending, which is sorted.
func (l *keyLog) mergeRuns() iter.Seq2[keyUse, error] {
	return func(yield func(keyUse, error) bool) {
		var heads runHeap
		for _, run := range l.runs {
			head := &runHead{input: bufio.NewReaderSize(run, max(4<<10, min(256<<10, mergeBufferBytes/len(l.runs))))}
			if err := head.advance(); err != nil {
				yield(keyUse{}, err)
				return
			}
			heads = append(heads, head)
		}
		heap.Init(&heads)
		for pending := l.pending; len(pending)+len(heads) > 0; {
			var next keyUse
			var err error
			if len(heads) == 0 || len(pending) > 0 && compareKeyUses(pending[0], heads[0].use) < 0 {
				next, pending = pending[0], pending[1:]
			} else {
				next = heads[0].use
				err = heads.advanceFirst()
			}
			if !yield(next, err) {
				return
			}
		}
	}
}

// runHead is the next key of a run.
type runHead struct {
	use   keyUse
	input *bufio.Reader
}

func (h *runHead) advance() error {
	encoded, err := h.input.Peek(keyUseBytes)
	if err != nil {
		return err
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[8*index:]) }
	h.use = keyUse{xxh3.Uint128{Hi: getField(0), Lo: getField(1)}, getField(2), uint32(getField(3) >> 32), uint32(getField(3))}
	_, err = h.input.Discard(keyUseBytes)
	return err
}

// runHeap implements heap.Interface.
type runHeap []*runHead

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return compareKeyUses((*h)[i].use, (*h)[j].use) < 0 }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(head any)      { *h = append(*h, head.(*runHead)) }

func (h *runHeap) Pop() (head any) {
	head, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return head
}

func (h *runHeap) advanceFirst() error {
	err := (*h)[0].advance()
	if errors.Is(err, io.EOF) {
		heap.Pop(h)
		return nil
	}
	heap.Fix(h, 0)
	return err
}
