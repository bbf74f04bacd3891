package quickjs

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelCandidatesEqualTheMatchesOfARegularExpression(t *testing.T) {
	const separator = `(?:[\s\v\pZ\x{FEFF}]|/\*(?:[^*]|\*+[^*/])*\*+/|(?://|<!--|-->).*\n)`
	pattern := regexp.MustCompile(`^(?::|\)|else)` + separator + `*(function` + separator + `+)[\pL\p{Nl}$_\\]`)
	fragments := []string{
		":", ")", "else", "://", ":/*", "function", ":function", "function f", "\nfunction ", "/*", "*/", "/", "*", "//", "<!--", "-->",
		" ", "\n", "\r", "\t", "\v", "\u0085", "\u00A0", "\u2028", "\uFEFF", "é", "Ⅷ", "$", "_", `\`, "(", "\xFF",
	}
	random, candidateCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 10000 {
		var source []byte
		for range random.IntN(24) {
			source = append(source, fragments[random.IntN(len(fragments))]...)
		}
		expected := map[int]int{}
		for offset := range source {
			if match := pattern.FindSubmatchIndex(source[offset:]); match != nil {
				expected[offset+match[2]] = offset + match[3]
			}
		}
		require.Equal(t, expected, findLabelCandidates(source), "source %q", source)
		candidateCount += len(expected)
	}
	require.Greater(t, candidateCount, 1000)
}
