package locale

import (
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// currencySymbols are parallel to englishLocales. Each currency has two fraction digits.
var currencySymbols = map[string][]string{
	"USD": {"$", "US$", "US$"}, "CAD": {"CA$", "$", "CA$"}, "MXN": {"MX$", "MX$", "MX$"}, "EUR": {"€", "€", "€"}, "GBP": {"£", "£", "£"},
}

// NumberFormat is an Intl.NumberFormat.
type NumberFormat struct {
	prefix, suffix                                         string
	multiplier                                             int64
	minIntegerDigits, minFractionDigits, maxFractionDigits int
	hasGrouping                                            bool
}

// NewNumberFormat returns an error that names the locale or option that is not supported.
func NewNumberFormat(request Request) (*NumberFormat, error) {
	r, locale := newOptionReader(request, englishLocales)
	f := &NumberFormat{multiplier: 1, maxFractionDigits: 3}
	currency := r.readString("currency", "USD", "CAD", "MXN", "EUR", "GBP")
	switch r.readString("style", "decimal", "percent", "currency") {
	case "percent":
		f.multiplier, f.suffix, f.maxFractionDigits = 100, "%", 0
	case "currency":
		if f.minFractionDigits, f.maxFractionDigits = 2, 2; currency == "" {
			r.fail(`style "currency" needs the option currency`)
		} else {
			f.prefix = currencySymbols[currency][slices.Index(englishLocales, locale)]
		}
	}
	lowest, hasLowest := r.readInteger("minimumFractionDigits", 0, 20)
	if highest, hasHighest := r.readInteger("maximumFractionDigits", lowest, 20); hasHighest {
		f.minFractionDigits, f.maxFractionDigits = min(f.minFractionDigits, highest), highest
	}
	if hasLowest {
		f.minFractionDigits, f.maxFractionDigits = lowest, max(f.maxFractionDigits, lowest)
	}
	f.minIntegerDigits, _ = r.readInteger("minimumIntegerDigits", 1, 21)
	hasGrouping, isPresent := r.readBoolean("useGrouping")
	f.hasGrouping = hasGrouping || !isPresent
	r.readString("numberingSystem", "latn")
	return f, r.finish()
}

// FormatNumber rounds the shortest decimal form of number, so 1.005 becomes 1.01.
func (f *NumberFormat) FormatNumber(number float64) string {
	switch {
	case math.IsNaN(number):
		return f.addAffixes(false, "NaN")
	case math.IsInf(number, 0):
		return f.addAffixes(number < 0, "∞")
	}
	return f.FormatDecimal(strconv.FormatFloat(number, 'f', -1, 64))
}

// FormatDecimal takes digits with an optional minus sign and decimal point. It rounds halves away from zero.
func (f *NumberFormat) FormatDecimal(decimal string) string {
	magnitude, isNegative := strings.CutPrefix(decimal, "-")
	value, _ := new(big.Rat).SetString(magnitude)
	integer, fraction, _ := strings.Cut(value.Mul(value, big.NewRat(f.multiplier, 1)).FloatString(f.maxFractionDigits), ".")
	integer = strings.Repeat("0", max(f.minIntegerDigits-len(integer), 0)) + integer
	var text strings.Builder
	for index := range len(integer) {
		if f.hasGrouping && index > 0 && (len(integer)-index)%3 == 0 {
			text.WriteByte(',')
		}
		text.WriteByte(integer[index])
	}
	if fraction = fraction[:max(len(strings.TrimRight(fraction, "0")), f.minFractionDigits)]; fraction != "" {
		text.WriteString("." + fraction)
	}
	return f.addAffixes(isNegative, text.String())
}

func (f *NumberFormat) addAffixes(isNegative bool, text string) string {
	if isNegative {
		return "-" + f.prefix + text + f.suffix
	}
	return f.prefix + text + f.suffix
}
