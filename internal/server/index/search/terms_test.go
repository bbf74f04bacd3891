package search

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/server/index"
)

var latest = tokenizer{index.LatestTerms}

func TestLongKoreanNamesHaveDifferentTerms(t *testing.T) {
	prefix := strings.Repeat("물", 20)
	require.NotEqual(t, latest.appendTerms(nil, prefix+"동", true), latest.appendTerms(nil, prefix+"돈", true))
}

func TestQueryFindsText(t *testing.T) {
	for text, queries := range map[string][]string{
		"LD-48213": {"48213", "ld48213", "LD 48", "ld-4"}, "TRLU4821937": {"4821937", "trlu48"}, "O'Hare St.Louis": {"ohare", "o’hare", "louis", "stlo"},
		"Müller & Søn, ŁÓDŹ": {"muller son", "MÜLL", "lodz"}, "Straße": {"STRASSE"}, "İSTANBUL": {"istanbul"}, "ΟΔΟΣ": {"οδός"}, "ＡＢＣ１２": {"abc 12"},
		"上海物流": {"物流"}, "서울 물류": {"서우"}, "1,250 lb": {"1250", "1,250"}, "trans\u00adport": {"transport"}, "दिल्ली": {"दिल"},
		"Acme™ QuickShip℠": {"acme quickship", "acme™"}, "10² 1½ 5㎏": {"10 1 5 kg"}, "辻\U000E0100堂": {"辻堂"}, "כ\u05c7ל": {"כל"}, "نقـــل": {"نقل"}, "1\ufe0f\u20e3 2": {"1 2"},
		strings.Repeat("й", 200): {strings.Repeat("Й", 150)},
	} {
		terms := latest.appendTerms(nil, text, true)
		for _, query := range queries {
			queried := latest.appendTerms(nil, query, false)
			require.Subset(t, terms, queried[:len(queried)-1], query)
			hasLastTerm := func(term string) bool { return strings.HasPrefix(term, queried[len(queried)-1]) }
			require.True(t, slices.ContainsFunc(terms, hasLastTerm), "%q in %q", queried, terms)
		}
	}
	require.Empty(t, latest.appendTerms(nil, " -- \x00 🚚", true))
}

// If this fails, a library has changed the terms of some text, and writes would leave the old entries of stored rows behind. Keep
// the old tables, or add an index.TermFormat so that the indexes are rebuilt.
func TestTermsAreStable(t *testing.T) {
	t.Parallel()
	digests := []hash.Hash{index.FirstTerms: sha256.New(), index.LatestTerms: sha256.New()}
	for block := rune(0); block <= unicode.MaxRune; block += 256 {
		if block >= 0x40000 && block < 0xe0000 || block >= 0xe1000 { // unassigned, or for private use
			continue
		}
		var text strings.Builder
		for character := block; character < block+256; character++ {
			text.WriteString("a" + string(character) + "b ")
		}
		for format, digest := range digests {
			_, _ = fmt.Fprintln(digest, tokenizer{index.TermFormat(format)}.appendTerms(nil, text.String(), true))
		}
	}
	var stored signature
	stored.addTerm("freight")
	require.Equal(t, "00208010000000002000000000000003", fmt.Sprintf("%x", stored.encode()), "a query must compute the bits that were stored")
	require.Equal(t, "4d1b581f759b2531", fmt.Sprintf("%x", digests[index.FirstTerms].Sum(nil)[:8]))
	require.Equal(t, "ba6d80b34f411211", fmt.Sprintf("%x", digests[index.TermsByCategory].Sum(nil)[:8]))
}
