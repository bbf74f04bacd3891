package search

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/readset/readset/internal/server/index"
)

// Terms are stored, and a write finds the old entries of a row by computing them again. So the terms of a text must never change
// within one index.TermFormat, also not with the Unicode version of a library; TestTermsAreStable detects that.

// maxTermBytes is the length to which a term is cut, once it is decomposed. That triples the length of a Korean syllable.
var maxTermBytes = [...]int{index.FirstTerms: 64, index.TermsByCategory: 192}

// accents are the combining marks of Latin, Greek, Cyrillic, Hebrew and Arabic, which people omit when they type.
var accents = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036f, Stride: 1}, {Lo: 0x0591, Hi: 0x05bd, Stride: 1}, {Lo: 0x05c1, Hi: 0x05c2, Stride: 1}, {Lo: 0x064b, Hi: 0x065f, Stride: 1},
}}

// furtherAccents are the other combining marks of Latin and Cyrillic, and the Arabic tatweel and superscript alef.
var furtherAccents = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0483, Hi: 0x0487, Stride: 1}, {Lo: 0x0640, Hi: 0x0670, Stride: 0x30}, {Lo: 0x1ab0, Hi: 0x1aff, Stride: 1}, {Lo: 0x1dc0, Hi: 0x1dff, Stride: 1},
	{Lo: 0x20d0, Hi: 0x20ff, Stride: 1}, {Lo: 0xfe20, Hi: 0xfe2f, Stride: 1},
}}

// letterReplacer folds the Latin letters that have no decomposition.
var letterReplacer = strings.NewReplacer("æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "þ", "th", "ħ", "h", "ı", "i")

// tokenizer computes the terms of one format.
type tokenizer struct{ format index.TermFormat }

// isIgnored reports whether a decomposed character is no part of any term, and separates none.
func (t tokenizer) isIgnored(character rune) bool {
	switch {
	case character < utf8.RuneSelf:
		return false
	case unicode.Is(accents, character), unicode.Is(unicode.Cf, character) && character != '\u200b':
		return true
	case t.format == index.FirstTerms:
		return false
	}
	return unicode.In(character, furtherAccents, unicode.Me, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) ||
		unicode.Is(unicode.Mn, character) && unicode.In(character, unicode.Hebrew, unicode.Arabic)
}

// separateSymbols puts a space around each run of symbols, or of numbers that are no digits. Their decomposition would join them
// to a word, as in "Acme™" and "10²".
func separateSymbols(text string) string {
	var separated strings.Builder
	wasSymbol := false
	for _, character := range text {
		isSymbol := character >= utf8.RuneSelf && unicode.In(character, unicode.S, unicode.No)
		if isSymbol != wasSymbol {
			separated.WriteByte(' ')
		}
		separated.WriteRune(character)
		wasSymbol = isSymbol
	}
	return separated.String()
}

// foldText removes case, accents, invisible characters and compatibility forms.
func (t tokenizer) foldText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	if t.format != index.FirstTerms {
		text = separateSymbols(text)
	}
	return letterReplacer.Replace(strings.Map(func(character rune) rune {
		if t.isIgnored(character) {
			return -1
		}
		return character
	}, cases.Fold().String(norm.NFKD.String(text))))
}

// appendTerms appends each run of letters or of digits in the Unicode words of text, in order. With joinsWords, it also appends
// the runs of a word that has several as one term, so that "ohare" finds "O'Hare".
func (t tokenizer) appendTerms(terms []string, text string, joinsWords bool) []string {
	for iterator := words.FromString(t.foldText(text)); iterator.Next(); {
		firstIndex := len(terms)
		terms = t.appendRuns(terms, iterator.Value())
		if joinsWords && len(terms) > firstIndex+1 {
			terms = t.appendJoinedRuns(terms, terms[firstIndex:])
		}
	}
	return terms
}

func (t tokenizer) appendRuns(terms []string, word string) []string {
	start, hasDigits := -1, false
	for offset, character := range word {
		isDigit := unicode.IsNumber(character)
		isPart := isDigit || unicode.IsLetter(character)
		if start >= 0 && !unicode.IsMark(character) && (!isPart || isDigit != hasDigits) {
			terms, start = append(terms, t.cutTerm(word[start:offset])), -1
		}
		if start < 0 && isPart {
			start, hasDigits = offset, isDigit
		}
	}
	if start >= 0 {
		terms = append(terms, t.cutTerm(word[start:]))
	}
	return terms
}

// appendJoinedRuns omits a term that has both letters and digits, since a query never has such a term.
func (t tokenizer) appendJoinedRuns(terms, runs []string) []string {
	joined := t.appendRuns(nil, strings.Join(runs, ""))
	if len(joined) == len(runs) {
		return terms
	}
	return append(terms, joined...)
}

func (t tokenizer) cutTerm(term string) string {
	if len(term) > maxTermBytes[t.format] {
		return strings.ToValidUTF8(term[:maxTermBytes[t.format]], "")
	}
	return term
}
