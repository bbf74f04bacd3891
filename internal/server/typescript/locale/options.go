// Package locale implements the part of ECMA-402 (Intl) that TypeScript functions have. All its data is
// embedded, so a result does not depend on the machine. A locale or option that it does not implement is an
// error, never ignored.
//
// calendars.json is derived from the Unicode CLDR, and zoneinfo.zip is Go's build of the IANA time zone database.
package locale

import (
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
)

//go:generate npx tsx generate.ts
//go:generate install -m 644 $GOROOT/lib/time/zoneinfo.zip .

const defaultLocale = "en-US"

// englishLocales are the locales of numbers and of collation.
var englishLocales = []string{"en-US", "en-CA", "en-GB"}

var localeAliases = map[string]string{"default": defaultLocale, "en": "en-US", "sv": "sv-SE"}

// Request is the arguments "locales" and "options" of a locale method, decoded from JSON.
type Request struct {
	Locales any
	Options map[string]any
}

// InvalidRequestError is the error of a request that every implementation refuses, such as a time zone that does not
// exist. Any other error means that this package lacks something.
type InvalidRequestError struct{ error }

// languageTagPattern matches every well-formed locale.
var languageTagPattern = regexp.MustCompile(`^(?i)[a-z]{2,8}(-[a-z\d]{1,8})*$`)

// optionReader consumes the options of a request, and keeps the first error.
type optionReader struct {
	options   map[string]any // those not yet read
	err       error
	isInvalid bool // ECMA-402 refuses the request too
}

// newOptionReader also returns the element of supportedLocales that is the request's first choice.
func newOptionReader(request Request, supportedLocales []string) (*optionReader, string) {
	r, requested := &optionReader{options: maps.Clone(request.Options)}, request.Locales
	r.readString("localeMatcher", "lookup", "best fit")
	if list, isList := requested.([]any); isList {
		if requested = nil; len(list) > 0 {
			requested = list[0]
		}
	}
	if requested == nil {
		return r, defaultLocale
	}
	name, _ := requested.(string)
	for _, supported := range supportedLocales {
		if strings.EqualFold(name, supported) || localeAliases[strings.ToLower(name)] == supported {
			return r, supported
		}
	}
	r.fail("locale %q is not supported; use one of %q", fmt.Sprint(requested), supportedLocales)
	r.isInvalid = requested == name && !languageTagPattern.MatchString(name)
	return r, defaultLocale
}

func (r *optionReader) fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
}

// readOption reports whether the option is present. It fails unless the value has type T and isValid accepts it.
func readOption[T any](r *optionReader, name, expected string, isValid func(T) bool) (result T, isPresent bool) {
	value, isPresent := r.options[name]
	delete(r.options, name)
	if typed, hasType := value.(T); hasType && isValid(typed) {
		return typed, true
	}
	if isPresent {
		r.fail("option %s must be %s, got %s", name, expected, strings.Replace(fmt.Sprintf("%#v", value), "<nil>", "null", 1))
	}
	return result, false
}

// readString returns "" if the option is absent.
func (r *optionReader) readString(name string, supported ...string) string {
	value, _ := readOption(r, name, fmt.Sprintf("one of %q", supported), func(value string) bool { return slices.Contains(supported, value) })
	return value
}

func (r *optionReader) readBoolean(name string) (value, isPresent bool) {
	return readOption(r, name, "true or false", func(bool) bool { return true })
}

func (r *optionReader) readInteger(name string, lowest, highest int) (value int, isPresent bool) {
	number, isPresent := readOption(r, name, fmt.Sprintf("an integer from %d to %d", lowest, highest), func(number float64) bool {
		return number == math.Trunc(number) && number >= float64(lowest) && number <= float64(highest)
	})
	return int(number), isPresent
}

// finish returns the first error, or one for an option that was not read.
func (r *optionReader) finish() error {
	if len(r.options) > 0 {
		r.fail("option %q is not supported", slices.Min(slices.Collect(maps.Keys(r.options))))
	}
	if r.isInvalid {
		return InvalidRequestError{r.err}
	}
	return r.err
}

// CheckCaseMapping fails unless the request's locale maps case as toUpperCase and toLowerCase do.
func CheckCaseMapping(request Request) error {
	r, _ := newOptionReader(request, getCalendars().locales)
	return r.finish()
}
