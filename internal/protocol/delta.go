package protocol

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/bits"
	"slices"
	"strconv"
	"unicode/utf8"
)

const (
	// maxProbeBytes exceeds a typical row, so that a probe includes a distinguishing field.
	maxProbeBytes = 256
	// minProbeBytes is the shortest match that pays for the splice that it adds.
	minProbeBytes = 24
	// searchBudgetFactor bounds the bytes searched to a multiple of the base's length, which keeps
	// the cost of unrelated values linear.
	searchBudgetFactor = 24
	// compareBlockBytes is the stride at which equal text is skipped by vector instructions.
	compareBlockBytes = 256
)

// AppendDelta appends the splices that turn base into target. Both are compact JSON in valid
// UTF-8. It does not parse them: it strips the common prefix and suffix, searches base for a probe
// from the middle of what remains of target, and recurses on both sides of the match. A misleading
// match lengthens the delta but cannot make it wrong.
func AppendDelta(buffer, base, target []byte) []byte {
	return AppendEditDelta(buffer, base, target, []Edit{{BaseEnd: len(base), End: len(target)}})
}

// Edit replaces the bytes of a base from BaseStart to BaseEnd with the bytes of a target from Start to End.
type Edit struct{ BaseStart, BaseEnd, Start, End int }

// AppendEditDelta is AppendDelta for a target that differs from base only in edits, which are in order and start and end
// at character boundaries.
func AppendEditDelta(buffer, base, target []byte, edits []Edit) []byte {
	encoder := deltaEncoder{base: base, target: target, searchBudget: searchBudgetFactor * len(base)}
	encoder.alternativeBudget = encoder.searchBudget
	buffer = append(buffer, '[')
	for _, edit := range edits {
		buffer = encoder.appendSplices(buffer, textRange{edit.BaseStart, edit.BaseEnd}, textRange{edit.Start, edit.End})
	}
	return append(bytes.TrimSuffix(buffer, []byte(",")), ']')
}

// textRange is the byte range [start, end). Both ends are character boundaries.
type textRange struct{ start, end int }

func (r textRange) getLength() int { return r.end - r.start }

type deltaEncoder struct {
	base, target []byte
	baseOffset   int // the end of the last splice
	// searchBudget is for a probe's first occurrence, and alternativeBudget for better occurrences.
	searchBudget, alternativeBudget int
}

func (e *deltaEncoder) appendSplices(buffer []byte, deleted, inserted textRange) []byte {
	length := countCommonPrefix(e.base[deleted.start:deleted.end], e.target[inserted.start:inserted.end])
	for length > 0 && !isBoundary(e.target, inserted.start+length) {
		length--
	}
	deleted.start += length
	inserted.start += length
	length = countCommonSuffix(e.base[deleted.start:deleted.end], e.target[inserted.start:inserted.end])
	for length > 0 && !isBoundary(e.target, inserted.end-length) {
		length--
	}
	deleted.end -= length
	inserted.end -= length
	if deleted.getLength() == 0 && inserted.getLength() == 0 {
		return buffer
	}
	if baseOffset, targetOffset, found := e.findMatch(deleted, inserted); found {
		buffer = e.appendSplices(buffer, textRange{deleted.start, baseOffset}, textRange{inserted.start, targetOffset})
		return e.appendSplices(buffer, textRange{baseOffset, deleted.end}, textRange{targetOffset, inserted.end})
	}
	buffer = append(strconv.AppendInt(buffer, int64(deleted.start-e.baseOffset), 10), ',')
	buffer = append(strconv.AppendInt(buffer, int64(deleted.getLength()), 10), ',', '"')
	e.baseOffset = deleted.end
	for _, character := range e.target[inserted.start:inserted.end] {
		// Compact JSON contains no control characters.
		if character == '"' || character == '\\' {
			buffer = append(buffer, '\\')
		}
		buffer = append(buffer, character)
	}
	return append(buffer, '"', ',')
}

// findMatch returns offsets at which base and target have at least minProbeBytes in common.
func (e *deltaEncoder) findMatch(deleted, inserted textRange) (baseOffset, targetOffset int, found bool) {
	probeLength := min(maxProbeBytes, inserted.getLength()/2, deleted.getLength()/2)
	for _, eighths := range [...]int{4, 2, 6, 1, 7, 0} {
		if probeLength < minProbeBytes || e.searchBudget <= 0 {
			break
		}
		lastStart := inserted.end - probeLength
		targetOffset = inserted.start + (lastStart-inserted.start)*eighths/8
		// bytes.Index is fastest when the first byte is rare, and a brace occurs about once a row.
		if index := bytes.IndexByte(e.target[targetOffset:min(targetOffset+maxProbeBytes, lastStart)], '{'); index >= 0 {
			targetOffset += index
		}
		for !isBoundary(e.target, targetOffset) {
			targetOffset--
		}
		baseOffset, found = e.locateProbe(deleted, inserted, textRange{targetOffset, targetOffset + probeLength})
		if found {
			return baseOffset, targetOffset, true
		}
		probeLength = probeLength * 2 / 3
	}
	return 0, 0, false
}

// locateProbe returns the occurrence of probe, a range of target, at which deleted and inserted align
// best. Rows that join the same row repeat its text, and an occurrence in the wrong row matches only
// up to the next distinguishing field.
func (e *deltaEncoder) locateProbe(deleted, inserted, probe textRange) (bestOffset int, found bool) {
	text := e.target[probe.start:probe.end]
	// Edits in place leave the probe at the same distance from one end of the range.
	fromStart, fromEnd := deleted.start+probe.start-inserted.start, deleted.end+probe.start-inserted.end
	bestSavedBytes := 0
	// recordOccurrence reports whether the match is too long to be text that many rows repeat.
	recordOccurrence := func(offset int) bool {
		matchBytes := countCommonSuffix(e.base[deleted.start:offset], e.target[inserted.start:probe.start]) +
			countCommonPrefix(e.base[offset:deleted.end], e.target[probe.start:inserted.end])
		// An offset outside those two leaves text of target with nothing to match.
		savedBytes := matchBytes - max(0, min(fromStart, fromEnd)-offset, offset-max(fromStart, fromEnd))
		if !found || savedBytes > bestSavedBytes {
			bestOffset, bestSavedBytes, found = offset, savedBytes, true
		}
		e.alternativeBudget -= matchBytes
		return matchBytes >= min(deleted.getLength(), inserted.getLength())/4 || e.alternativeBudget <= 0
	}
	for _, offset := range [...]int{fromStart, fromEnd} {
		if deleted.start <= offset && offset < deleted.end && bytes.HasPrefix(e.base[offset:deleted.end], text) && recordOccurrence(offset) {
			return bestOffset, true
		}
	}
	// Small edits on both sides leave the probe near those offsets, so the search starts there.
	nearStart := min(max(deleted.start, min(fromStart, fromEnd)-2*maxProbeBytes), deleted.end-len(text))
	for _, searched := range [...]textRange{{nearStart, deleted.end}, {deleted.start, nearStart + len(text) - 1}} {
		for start := searched.start; ; start += len(text) {
			skipped, _, occurs := bytes.Cut(e.base[start:searched.end], text)
			if found {
				e.alternativeBudget -= len(skipped)
			} else {
				e.searchBudget -= len(skipped)
			}
			start += len(skipped)
			if !occurs {
				break
			}
			if recordOccurrence(start) {
				return bestOffset, true
			}
		}
	}
	return bestOffset, found
}

func isBoundary(text []byte, offset int) bool {
	return offset == len(text) || utf8.RuneStart(text[offset])
}

func countCommonPrefix(a, b []byte) int {
	limit, length := min(len(a), len(b)), 0
	for length+compareBlockBytes <= limit && bytes.Equal(a[length:length+compareBlockBytes], b[length:length+compareBlockBytes]) {
		length += compareBlockBytes
	}
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

func countCommonSuffix(a, b []byte) int {
	limit := min(len(a), len(b))
	a, b = a[len(a)-limit:], b[len(b)-limit:]
	end := limit
	for end >= compareBlockBytes && bytes.Equal(a[end-compareBlockBytes:end], b[end-compareBlockBytes:end]) {
		end -= compareBlockBytes
	}
	for ; end >= 8; end -= 8 {
		if difference := binary.LittleEndian.Uint64(a[end-8:]) ^ binary.LittleEndian.Uint64(b[end-8:]); difference != 0 {
			return limit - end + bits.LeadingZeros64(difference)/8
		}
	}
	for end > 0 && a[end-1] == b[end-1] {
		end--
	}
	return limit - end
}

// ErrMalformedDelta means that splices are not well formed, or do not fit their base.
var ErrMalformedDelta = errors.New("malformed delta")

// ApplyDelta appends to buffer the value that splices make of base.
func ApplyDelta(buffer, base, splices []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(splices, []byte("["))
	if !ok {
		return nil, ErrMalformedDelta
	}
	buffer = slices.Grow(buffer, len(base)+len(splices))
	for string(rest) != "]" {
		var counts [2]uint64 // retained and deleted bytes
		for index := range counts {
			if counts[index], rest, ok = cutInteger(rest); !ok || !bytes.HasPrefix(rest, []byte(",")) {
				return nil, ErrMalformedDelta
			}
			rest = rest[1:]
		}
		if counts[0]+counts[1] > uint64(len(base)) {
			return nil, ErrMalformedDelta
		}
		buffer = append(buffer, base[:counts[0]]...)
		base = base[counts[0]+counts[1]:]
		if buffer, rest, ok = appendUnquoted(buffer, rest); !ok {
			return nil, ErrMalformedDelta
		}
		rest = bytes.TrimPrefix(rest, []byte(","))
	}
	return append(buffer, base...), nil
}

// appendUnquoted appends the contents of the JSON string that starts text.
func appendUnquoted(buffer, text []byte) (extended, rest []byte, ok bool) {
	if len(text) == 0 || text[0] != '"' {
		return nil, nil, false
	}
	start, hasOtherEscape := len(buffer), false
	for index := 1; index < len(text); index++ {
		switch {
		case text[index] == '"' && hasOtherEscape:
			var decoded string
			err := json.Unmarshal(text[:index+1], &decoded)
			return append(buffer[:start], decoded...), text[index+1:], err == nil
		case text[index] == '"':
			return buffer, text[index+1:], true
		case text[index] == '\\' && index+1 < len(text):
			index++
			hasOtherEscape = hasOtherEscape || text[index] != '"' && text[index] != '\\'
		}
		buffer = append(buffer, text[index])
	}
	return nil, nil, false
}
