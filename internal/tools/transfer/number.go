package transfer

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/readset/readset/internal/server/value"
)

// numberFormat is one convention for writing numbers.
type numberFormat struct {
	decimal  string
	pattern  *regexp.Regexp
	replacer *strings.Replacer // to the syntax of strconv
}

// The number formats by decimal separator. The other separator, a space or an apostrophe may group
// thousands.
var numberFormats = map[string]numberFormat{".": newNumberFormat(".", ","), ",": newNumberFormat(",", ".")}

func newNumberFormat(decimal, group string) numberFormat {
	groups := []string{group, " ", "\u00a0", "\u202f", "'", "’"}
	replacements := []string{decimal, ".", "−", "-"}
	for _, separator := range groups {
		replacements = append(replacements, separator, "")
	}
	grouped := `[1-9]\d{0,2}([` + strings.Join(groups, "") + `]\d{3})+`
	return numberFormat{
		decimal:  decimal,
		pattern:  regexp.MustCompile(`^[-+−]?((\d+|` + grouped + `)([` + decimal + `]\d*)?|[` + decimal + `]\d+)([eE][-+]?\d+)?$`),
		replacer: strings.NewReplacer(replacements...),
	}
}

var errOtherSeparator = errors.New("this number has the other")

func (f numberFormat) parse(text string) (float64, error) {
	if whole, fraction, _ := strings.Cut(text, f.decimal); len(whole) <= maxExactDigitCount && isDigits(whole) && isDigits(fraction) {
		return strconv.ParseFloat(whole+"."+fraction, 64) // the usual case needs no pattern
	}
	if !f.pattern.MatchString(text) {
		if isNumber(text) {
			return 0, fmt.Errorf("the decimal separator of the file is %q, but %w", f.decimal, errOtherSeparator)
		}
		return 0, fmt.Errorf("expected a number such as 1234%s5, without a unit or currency", f.decimal)
	}
	literal := strings.TrimPrefix(f.replacer.Replace(text), "+")
	number, err := strconv.ParseFloat(literal, 64)
	if err != nil || value.IsRoundedInteger(literal) {
		return 0, errors.New("it has more digits than a number holds; make the field a string")
	}
	return number, nil
}

const maxExactDigitCount = 15

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func isNumber(text string) bool {
	return numberFormats["."].pattern.MatchString(text) || numberFormats[","].pattern.MatchString(text)
}

// findDecimalSeparator returns the only separator with which text is a number, or "".
func findDecimalSeparator(text string) string {
	switch isPoint, isComma := numberFormats["."].pattern.MatchString(text), numberFormats[","].pattern.MatchString(text); {
	case isPoint && !isComma:
		return "."
	case isComma && !isPoint:
		return ","
	}
	return ""
}
