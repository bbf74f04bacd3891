package locale

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

func TestComparisonComputesWeightsOnlyNearTheFirstDifference(t *testing.T) {
	collator := &Collator{table: getWeightTable(), levelCount: 3}
	for _, word := range []string{"depot ", "склад", "倉庫"} {
		countAllocations := func(repeatCount int) float64 {
			padding := strings.Repeat(word, repeatCount)
			first, second := padding+"a"+padding, padding+"b"+padding
			return testing.AllocsPerRun(100, func() { collator.CompareStrings(first, second) })
		}
		require.Equal(t, countAllocations(1), countAllocations(1000), word)
	}
}

func appendContractions(texts []string, prefix string, node *weightNode) []string {
	for _, character := range slices.Sorted(maps.Keys(node.children)) {
		if prefix != "" {
			texts = append(texts, prefix+string(character))
		}
		texts = appendContractions(texts, prefix+string(character), node.children[character])
	}
	return texts
}

func TestSegmentedComparisonMatchesTheWeightsOfWholeStrings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	contractions := appendContractions(nil, "", &getWeightTable().root)
	for range 20_000 {
		contraction := contractions[random.IntN(len(contractions))]
		parts := append(strings.Split(contraction+"aAé019 \x00\u0301\u0323\u0334\u0f73각倉", ""), contraction, contraction, norm.NFC.String(contraction))
		generateText := func() (text string) {
			for range random.IntN(6) {
				text += parts[random.IntN(len(parts))]
			}
			return text
		}
		prefix, suffix := generateText(), generateText()
		first, second := prefix+generateText()+suffix, prefix+generateText()+suffix
		if random.IntN(4) == 0 {
			second = "\x00" + norm.NFD.String(first) // equal weights at other offsets
		}
		collator := &Collator{getWeightTable(), 1 + random.IntN(3), random.IntN(2) == 0}
		expected := 0
		for level := range collator.levelCount {
			expected = cmp.Or(expected, slices.Compare(
				collator.appendWeights(nil, norm.NFD.String(first), level), collator.appendWeights(nil, norm.NFD.String(second), level)))
		}
		require.Equal(t, expected, collator.CompareStrings(first, second), "%+q and %+q", first, second)
	}
}
