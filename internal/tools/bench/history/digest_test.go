package history

import (
	"encoding/json"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDigestIgnoresSpelling(t *testing.T) {
	assert.Equal(t,
		ComputeDigest([]byte(`{"a":[1,2.5,null],"b":"é"}`)),
		ComputeDigest([]byte(` { "b" : "\u00e9", "a": [1.0, 25e-1, null] } `)))
}

func TestDigestSeparatesValues(t *testing.T) {
	texts := []string{
		`null`, `true`, `false`, `0`, `1`, `"1"`, `""`, `[]`, `{}`, `[[]]`, `[null]`, `[1,2]`, `[2,1]`, `[[1],2]`, `[1,[2]]`,
		`{"a":1,"b":2}`, `{"a":2,"b":1}`, `{"a":1}`, `{"a":1,"b":null}`, `[{"a":1},{"a":2}]`, `[{"a":2},{"a":1}]`,
	}
	seen := map[Digest]string{}
	for _, text := range texts {
		digest := ComputeDigest([]byte(text))
		require.GreaterOrEqual(t, digest, reservedDigestCount, text)
		require.NotContains(t, seen, digest, text)
		seen[digest] = text
	}
}

func TestDigestRefusesMalformedText(t *testing.T) {
	for _, text := range []string{``, `{`, `[1,]`, `[1 2]`, `{"a"}`, `{"a":1,}`, `"a`, `"a\`, `1 1`, `nul`} {
		assert.Equal(t, Malformed, ComputeDigest([]byte(text)), text)
	}
}

func FuzzComputeDigest(f *testing.F) {
	f.Add([]byte(`{"b": [1e2, "\n", {"c": null}], "a": true}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		digest := ComputeDigest(text)
		var value any
		if !utf8.Valid(text) || json.Unmarshal(text, &value) != nil {
			return
		}
		compact, err := json.Marshal(value)
		require.NoError(t, err)
		indented, err := json.MarshalIndent(value, "", " ")
		require.NoError(t, err)
		assert.Equal(t, ComputeDigest(compact), ComputeDigest(indented))
		if len(text) <= maxDepth {
			assert.NotEqual(t, Malformed, digest)
		}
	})
}
