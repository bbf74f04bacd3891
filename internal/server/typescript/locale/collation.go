package locale

import (
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var levelCounts = map[string]int{"base": 1, "accent": 2, "variant": 3, "": 3}

// Collator is an Intl.Collator, by the Unicode Collation Algorithm.
type Collator struct {
	table      *weightTable
	levelCount int
	isNumeric  bool
}

// NewCollator returns an error that names the locale or option that is not supported.
func NewCollator(request Request) (*Collator, error) {
	r, _ := newOptionReader(request, englishLocales)
	r.readString("usage", "sort")
	levelCount := levelCounts[r.readString("sensitivity", "base", "accent", "variant")]
	isNumeric, _ := r.readBoolean("numeric")
	return &Collator{getWeightTable(), levelCount, isNumeric}, r.finish()
}

// CompareStrings returns -1, 0 or 1.
func (c *Collator) CompareStrings(first, second string) (order int) {
	start := 0
	for start < min(len(first), len(second)) && first[start] == second[start] {
		start++
	}
	for start > 0 && (!c.startsAtBoundary(first[start:]) || !c.startsAtBoundary(second[start:])) {
		start--
	}
	for level := 0; level < c.levelCount && order == 0; level++ {
		order = c.compareLevel(first[start:], second[start:], level)
	}
	return order
}

// compareLevel computes weights in segments of growing length, and stops at the first difference.
func (c *Collator) compareLevel(first, second string, level int) int {
	var firstBuffer, secondBuffer [64]uint32
	firstWeights, secondWeights := firstBuffer[:0], secondBuffer[:0]
	for byteCount := 2; first != "" || second != ""; byteCount *= 2 {
		firstWeights, first = c.appendSegment(firstWeights, first, byteCount, level)
		secondWeights, second = c.appendSegment(secondWeights, second, byteCount, level)
		count := min(len(firstWeights), len(secondWeights))
		if !slices.Equal(firstWeights[:count], secondWeights[:count]) ||
			first == "" && len(secondWeights) > count || second == "" && len(firstWeights) > count {
			break
		}
	}
	return slices.Compare(firstWeights, secondWeights)
}

// appendSegment appends the weights of text up to its first boundary at or after byteCount.
func (c *Collator) appendSegment(dst []uint32, text string, byteCount, level int) (_ []uint32, rest string) {
	end := min(byteCount, len(text))
	for !c.startsAtBoundary(text[end:]) {
		end++
	}
	return c.appendWeights(dst, norm.NFD.String(text[:end]), level), text[end:]
}

// startsAtBoundary reports whether no character, listed sequence, run of combining marks or number can continue into suffix.
func (c *Collator) startsAtBoundary(suffix string) bool {
	if suffix == "" {
		return true
	}
	properties := norm.NFD.PropertiesString(suffix)
	character, _ := utf8.DecodeRuneInString(suffix)
	if decomposition := properties.Decomposition(); decomposition != nil {
		character, _ = utf8.DecodeRune(decomposition)
	}
	return utf8.RuneStart(suffix[0]) && properties.BoundaryBefore() && !c.table.continuations[character] &&
		(!c.isNumeric || !unicode.IsDigit(character))
}

// appendWeights appends the weights of one level of decomposed text.
func (c *Collator) appendWeights(dst []uint32, text string, level int) []uint32 {
	for rest := []rune(text); len(rest) > 0; {
		var elements []weights
		if c.isNumeric && unicode.IsDigit(rest[0]) {
			elements, rest = c.cutNumber(rest)
		} else {
			elements, rest = c.cutSequence(rest)
		}
		for _, element := range elements {
			if element[level] != 0 {
				dst = append(dst, element[level])
			}
		}
	}
	return dst
}

// cutNumber orders the leading digits of text by their count without leading zeros, and then by their values.
func (c *Collator) cutNumber(text []rune) (elements []weights, rest []rune) {
	zero := c.table.root.children['0'].elements[0][0]
	elements = []weights{newWeights(zero - 1), {1}}
	for ; len(text) > 0 && unicode.IsDigit(text[0]); text = text[1:] {
		if digit := c.table.root.children[text[0]].elements[0][0]; digit != zero || len(elements) > 2 {
			elements = append(elements, weights{digit})
			elements[1][0]++
		}
	}
	return elements, text
}

// cutSequence removes the longest listed sequence from the start of text, which it may reorder.
func (c *Collator) cutSequence(text []rune) (elements []weights, rest []rune) {
	matched, length := c.table.root.children[text[0]], 1
	if matched == nil {
		return []weights{c.table.getImplicitWeights(text[0])}, text[1:]
	}
	for node, end := matched, 1; end < len(text) && node.children[text[end]] != nil; end++ {
		if node = node.children[text[end]]; node.elements != nil {
			matched, length = node, end+1
		}
	}
	// A combining mark also extends the sequence across marks of lower classes.
	for index, skippedClass := length, uint8(0); index < len(text) && matched.children != nil; index++ {
		mark := text[index]
		class := norm.NFD.PropertiesString(string(mark)).CCC()
		if class == 0 {
			break
		}
		if node := matched.children[mark]; node != nil && node.elements != nil && class > skippedClass {
			copy(text[length+1:], text[length:index])
			matched, length = node, length+1
		} else {
			skippedClass = class
		}
	}
	return matched.elements, text[length:]
}
