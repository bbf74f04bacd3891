package memory

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchEachNeitherFaultsNorWrites(t *testing.T) {
	expected := bytes.Repeat([]byte{7}, 200)
	data := bytes.Clone(expected)
	starts := []*byte{&data[0], nil, &data[63], &data[199]}
	for startCount := range len(starts) + 1 {
		for _, byteCount := range []int{-1, 0, 1, 64, 65, 1 << 20} {
			PrefetchEach(starts[:startCount], byteCount)
		}
	}
	PrefetchEach[byte](nil, 1)
	require.Equal(t, expected, data)
}
