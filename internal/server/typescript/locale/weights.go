package locale

import (
	"compress/gzip"
	_ "embed"
	"io"
	"strconv"
	"strings"
	"sync"
)

// compressedWeights is written by generate-collation.ts, from data under LICENSE-UNICODE.
//
//go:embed collation.txt.gz
var compressedWeights string

// weights is a collation element: a weight for each level, where 0 is ignored. A primary weight has that of
// the CLDR in its upper half, which leaves room for the characters that the CLDR does not list.
type weights [3]uint32

// Weights of the CLDR.
const (
	ideographPrimary  = 0xfb00
	hanPrimary        = 0xfb40 // starts a pair of elements that encodes a code point
	unassignedPrimary = 0xfbc0
	commonSecondary   = 0x20
	commonTertiary    = 0x02
)

func newWeights(primary uint32) weights { return weights{primary, commonSecondary, commonTertiary} }

// weightNode is a sequence of characters in a trie.
type weightNode struct {
	elements []weights // nil if the sequence only starts longer ones
	children map[rune]*weightNode
}

func (n *weightNode) addChild(character rune) *weightNode {
	if n.children == nil {
		n.children = map[rune]*weightNode{}
	}
	if n.children[character] == nil {
		n.children[character] = new(weightNode)
	}
	return n.children[character]
}

// weightTable is the root collation of the CLDR.
type weightTable struct {
	root           weightNode
	ideographRanks map[rune]uint32
	continuations  map[rune]bool // the characters that follow another in a sequence
}

// getImplicitWeights is for a character that is not in root.
func (t *weightTable) getImplicitWeights(character rune) weights {
	if rank, isIdeograph := t.ideographRanks[character]; isIdeograph {
		return newWeights(ideographPrimary<<16 + rank)
	}
	return newWeights(unassignedPrimary<<16 + uint32(character))
}

var getWeightTable = sync.OnceValue(func() *weightTable {
	text := requireEmbedded(io.ReadAll(requireEmbedded(gzip.NewReader(strings.NewReader(compressedWeights)))))
	table := &weightTable{ideographRanks: map[rune]uint32{}, continuations: map[rune]bool{}}
	for line := range strings.Lines(string(text)) {
		codePoints, numbers, _ := strings.Cut(line, ";")
		table.addSequence(parseHexadecimals(codePoints), parseHexadecimals(numbers))
	}
	return table
})

func (t *weightTable) addSequence(codePoints, numbers []uint32) {
	if len(numbers) == 0 {
		t.ideographRanks[rune(codePoints[0])] = uint32(len(t.ideographRanks))
		return
	}
	node := &t.root
	for _, codePoint := range codePoints {
		node = node.addChild(rune(codePoint))
	}
	for _, codePoint := range codePoints[1:] {
		t.continuations[rune(codePoint)] = true
	}
	for ; len(numbers) > 0; numbers = numbers[3:] {
		element := weights{numbers[0] << 16, numbers[1], numbers[2]}
		if hanPrimary <= numbers[0] && numbers[0] < unassignedPrimary {
			element[0] = t.getImplicitWeights(rune(numbers[0]&0x3f<<15 | numbers[3]&0x7fff))[0]
			numbers = numbers[3:]
		}
		node.elements = append(node.elements, element)
	}
}

func parseHexadecimals(text string) (numbers []uint32) {
	for field := range strings.FieldsSeq(text) {
		numbers = append(numbers, uint32(requireEmbedded(strconv.ParseUint(field, 16, 32))))
	}
	return numbers
}
