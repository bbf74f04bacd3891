package value

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCutKeyInvertsAppendKey(t *testing.T) {
	for _, component := range []Value{
		{}, {Kind: Null}, NewBoolean(false), NewBoolean(true), NewNumber(0), NewNumber(-2.5), NewNumber(1e300),
		NewString(""), NewString("a\x00\x01\x01\x02é"), {Kind: Composite, Text: "[1]"},
	} {
		key := component.AppendKey(nil)
		decoded, rest, ok := CutKey(append(key, "rest"...))
		require.True(t, ok)
		require.Equal(t, component, decoded)
		require.Equal(t, "rest", string(rest))
		_, _, ok = CutKey(key[:len(key)-1])
		require.False(t, ok)
	}
}

func FuzzCutKey(f *testing.F) {
	f.Add(NewString("a\x01").AppendKey(NewNumber(-1).AppendKey(nil)))
	f.Fuzz(func(t *testing.T, key []byte) {
		if component, rest, ok := CutKey(key); ok {
			require.Less(t, len(rest), len(key))
			decoded, _, _ := CutKey(component.AppendKey(nil))
			require.Equal(t, component, decoded)
		}
	})
}
