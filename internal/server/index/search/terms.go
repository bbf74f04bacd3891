package search

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Terms are stored, and a write finds the old entries of a row by computing them again. So the terms of a text must never change
// within one index.Type, also not with the Unicode version of a library; TestTermsAreStable detects that.

// maxTermBytes is the length to which a term is cut.
const maxTermBytes = 64

// accents are the combining marks of Latin, Greek, Cyrillic, Hebrew and Arabic, which people omit when they type.
var accents = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036f, Stride: 1}, {Lo: 0x0591, Hi: 0x05bd, Stride: 1}, {Lo: 0x05c1, Hi: 0x05c2, Stride: 1}, {Lo: 0x064b, Hi: 0x065f, Stride: 1},
}}

// letterReplacer folds the Latin letters that have no decomposition.
var letterReplacer = strings.NewReplacer("æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ħ", "h", "ı", "i")

// foldText removes case, accents, invisible formatting and compatibility forms.
func foldText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return letterReplacer.Replace(strings.Map(func(character rune) rune {
		if unicode.Is(accents, character) || unicode.Is(unicode.Cf, character) && character != '\u200b' {
			return -1
		}
		return character
	}, cases.Fold().String(norm.NFKD.String(text))))
}

// appendTerms appends each run of letters or of digits in the Unicode words of text, in order. With joinsWords, it also appends
// the runs of a word that has several as one term, so that "ohare" finds "O'Hare".
func appendTerms(terms []string, text string, joinsWords bool) []string {
	for iterator := words.FromString(foldText(text)); iterator.Next(); {
		firstIndex := len(terms)
		terms = appendRuns(terms, iterator.Value())
		if joinsWords && len(terms) > firstIndex+1 {
			terms = appendJoinedRuns(terms, terms[firstIndex:])
		}
	}
	return terms
}

func appendRuns(terms []string, word string) []string {
	start, hasDigits := -1, false
	for offset, character := range word {
		isDigit := unicode.IsNumber(character)
		isPart := isDigit || unicode.IsLetter(character)
		if start >= 0 && !unicode.IsMark(character) && (!isPart || isDigit != hasDigits) {
			terms, start = append(terms, cutTerm(word[start:offset])), -1
		}
		if start < 0 && isPart {
			start, hasDigits = offset, isDigit
		}
	}
	if start >= 0 {
		terms = append(terms, cutTerm(word[start:]))
	}
	return terms
}

// appendJoinedRuns omits a term that has both letters and digits, since a query never has such a term.
func appendJoinedRuns(terms, runs []string) []string {
	joined := appendRuns(nil, strings.Join(runs, ""))
	if len(joined) == len(runs) {
		return terms
	}
	return append(terms, joined...)
}

func cutTerm(term string) string {
	if len(term) > maxTermBytes {
		return strings.ToValidUTF8(term[:maxTermBytes], "")
	}
	return term
}
