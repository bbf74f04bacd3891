package interval

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// TestHeadsPreserveKeyOrder uses other keys than those from which the infix was chosen.
func TestHeadsPreserveKeyOrder(t *testing.T) {
	symbols := rapid.SampledFrom([]byte{0, 1, 2, 0xff})
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SliceOfN(symbols, 20, 20).Draw(t, "base")
		variants := rapid.Custom(func(t *rapid.T) []byte {
			key := slices.Clone(base)
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(key)-1), 0, 3).Draw(t, "indexes") {
				key[index] = symbols.Draw(t, "symbol")
			}
			return key[:len(key)-rapid.IntRange(0, len(key)).Draw(t, "truncatedCount")]
		})
		finder := infixFinder{prefixLength: rapid.IntRange(0, 4).Draw(t, "prefixLength")}
		samples := rapid.SliceOfN(variants, 1, 4).Draw(t, "samples")
		for _, key := range samples {
			finder.addKey(key)
		}
		nodes, n := nodeStore{}, &nodeHeader{infix: finder.findInfix(innerHeadBytes)}
		nodes.setPrefix(n, base[:finder.prefixLength])
		for _, key := range samples {
			require.True(t, n.infix.isIn(key, finder.prefixLength))
		}
		keys := rapid.SliceOfN(variants, 100, 100).Draw(t, "keys")
		slices.SortFunc(keys, bytes.Compare)
		for index, key := range keys[1:] {
			require.LessOrEqual(t, nodes.getHead(n, keys[index]), nodes.getHead(n, key), "%x and %x", keys[index], key)
		}
	})
}

func TestLeafHeadsOmitTheInfix(t *testing.T) {
	finder := infixFinder{prefixLength: len("row")}
	for _, key := range []string{"row1/time/abc", "row1/time/xyz", "row2/time/def"} {
		finder.addKey([]byte(key))
	}
	head := finder.findInfix(leafHeadBytes).getHead([]byte("row3/time/ghi"), finder.prefixLength)
	require.Equal(t, loadPadded([]byte("3ghi"), 0), head)
}
