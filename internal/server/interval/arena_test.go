package interval

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestArenaKeepsBlocksApart grows an arena past the size at which it switches to chunks, with
// blocks of every size class, and checks that each keeps its contents through resizes and reuse.
func TestArenaKeepsBlocksApart(t *testing.T) {
	a, random := newArena(32), rand.New(rand.NewPCG(1, 2))
	blocks := make([]recordList, 20_000)
	for iteration := range 3 {
		for index, old := range blocks {
			length := random.IntN(1 << random.IntN(16))
			block := a.resize(old.block, int(old.length), length)
			for offset, word := range a.getWords(block)[:length] {
				if offset < int(old.length) && word != uint32(index) {
					require.Failf(t, "block overwritten", "iteration %d, block %d, offset %d", iteration, index, offset)
				}
				a.getWords(block)[offset] = uint32(index)
			}
			blocks[index] = recordList{block, uint32(length)}
		}
	}
	require.Greater(t, a.byteCount, 2*minChunkedBytes)
}

func TestLinksResolveToTheirLeaves(t *testing.T) {
	nodes := nodeStore{newArena(32)}
	for range 3 * pageWords / leafWords {
		expectedLeaf := nodes.newNode(0)
		for expectedPosition := range nodeCapacity {
			leaf, position := splitLink(expectedLeaf + uint32(expectedPosition))
			require.Equal(t, expectedLeaf, leaf)
			require.Equal(t, expectedPosition, position)
		}
	}
}
