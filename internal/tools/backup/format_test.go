package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeManifest(f *testing.F) {
	seed, err := encodeManifest(&Manifest{Timestamp: 5, RegionStarts: [][]byte{{0}}, Chunks: []Chunk{{Name: "a.chunk", PairCount: 1}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"formatVersion":1}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		manifest, err := decodeManifest(contents)
		if err != nil {
			return
		}
		encoded, err := encodeManifest(manifest)
		require.NoError(t, err)
		again, err := decodeManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, manifest, again)
	})
}
