package locale

import (
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

var collationStrengths = map[string]string{"base": "level1", "accent": "level2", "variant": "level3", "": "level3"}

var digitRun = regexp.MustCompile(`\d+`)

// Collator is an Intl.Collator. It is not safe for concurrent use.
type Collator struct {
	collator  *collate.Collator
	isNumeric bool
}

// NewCollator returns an error that names the locale or option that is not supported.
func NewCollator(request Request) (*Collator, error) {
	r, _ := newOptionReader(request, englishLocales)
	r.readString("usage", "sort")
	strength := collationStrengths[r.readString("sensitivity", "base", "accent", "variant")]
	isNumeric, _ := r.readBoolean("numeric")
	return &Collator{collate.New(language.MustParse("en-u-ks-" + strength)), isNumeric}, r.finish()
}

// CompareStrings returns -1, 0 or 1.
func (c *Collator) CompareStrings(first, second string) int {
	if c.isNumeric { // collate.Numeric puts "0a" after "1a"
		first, second = digitRun.ReplaceAllStringFunc(first, prefixLength), digitRun.ReplaceAllStringFunc(second, prefixLength)
	}
	return c.collator.CompareString(first, second)
}

// prefixLength returns digits in a form whose order as text is their order as numbers.
func prefixLength(digits string) string {
	digits = strings.TrimLeft(digits, "0")
	return fmt.Sprintf("%08d%s", len(digits), digits)
}
