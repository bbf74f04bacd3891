package typescript

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/typescript/locale"
	"github.com/readset/readset/internal/server/typescript/quickjs"
)

// Limits of the locale methods.
const (
	maxFormatKeyBytes = 1 << 10
	// Go cannot be interrupted at the time limit of a run, so the operands of one call are bounded.
	maxCollatedBytes     = 2 << 20
	maxDecimalBytes      = 1000
	maxCachedFormatCount = 64
)

var decimalPattern = regexp.MustCompile(`^-?\d+(\.\d+)?$`)

// localeHost is the LocaleHost of runtime/locale.ts, for one VM. Every call has the whole definition of its
// format, so the cache is not state that a run could observe.
type localeHost struct {
	*instance
	formats map[string]any // by key: a *locale.DateFormat, a *locale.NumberFormat, a *locale.Collator or nil
	key     []byte         // a formatKey as JSON
}

type formatKey struct {
	Kind string
	locale.Request
}

func (i *instance) newLocaleFunction() quickjs.HostFunction {
	return (&localeHost{instance: i, formats: map[string]any{}}).applyLocale
}

func (h *localeHost) newRangeError(format string, arguments ...any) error {
	return h.vm.NewRangeError(fmt.Sprintf(format, arguments...))
}

// refuseRequest ends the run for a request that Node.js would serve. The reason may quote data, so only the admin gets it.
func (h *localeHost) refuseRequest(format string, arguments ...any) error {
	cause := function.NewUsageError("Intl or a locale method got a locale, an option or a value that is not supported")
	cause.Detail = "RangeError: " + fmt.Sprintf(format, arguments...)
	return h.refuse(cause)
}

func (h *localeHost) applyLocale(arguments []quickjs.Value) (quickjs.Value, error) {
	found, err := h.findFormat(arguments[0], arguments[1], arguments[2])
	first, second := arguments[3], arguments[4]
	if err != nil || first == quickjs.Undefined {
		return quickjs.Undefined, err
	}
	switch format := found.(type) {
	case *locale.DateFormat:
		return h.formatDate(format, first, second.IsTrue())
	case *locale.NumberFormat:
		return h.formatNumber(format, first)
	}
	return h.compareStrings(found.(*locale.Collator), first, second)
}

func (h *localeHost) findFormat(kind, locales, options quickjs.Value) (_ any, err error) {
	// JSON would omit an inherited option.
	if options != quickjs.Undefined && !h.vm.IsPlainObject(options) {
		return nil, h.refuseRequest("options must be a plain object without getters")
	}
	key := h.key[:0]
	h.key = nil // a toJSON method may call a locale method
	for index, value := range [...]quickjs.Value{kind, locales, options} {
		if key = append(key, [...]string{`{"kind":`, `,"locales":`, `,"options":`}[index]...); value == quickjs.Undefined {
			key = append(key, "null"...)
		} else if key, err = h.appendJSON(key, value, false); err != nil {
			return nil, err
		}
	}
	if key = append(key, '}'); len(key) > maxFormatKeyBytes {
		return nil, h.refuseRequest("locales and options exceed the limit of %d bytes", maxFormatKeyBytes)
	}
	h.key = key
	format, isCached := h.formats[string(key)]
	if !isCached {
		format, err = newFormat(key)
		if _, isInvalid := errors.AsType[locale.InvalidRequestError](err); isInvalid {
			return nil, h.newRangeError("%v", err)
		}
		if err != nil {
			return nil, h.refuseRequest("%v", err)
		}
		if len(h.formats) == maxCachedFormatCount {
			clear(h.formats)
		}
		h.formats[string(key)] = format
	}
	return format, nil
}

func newFormat(key []byte) (any, error) {
	var decoded formatKey
	if err := json.Unmarshal(key, &decoded); err != nil {
		return nil, err
	}
	switch decoded.Kind {
	case "NumberFormat":
		return locale.NewNumberFormat(decoded.Request)
	case "Collator":
		return locale.NewCollator(decoded.Request)
	case "caseMapping":
		return nil, locale.CheckCaseMapping(decoded.Request)
	}
	return locale.NewDateFormat(locale.DateMethod(decoded.Kind), decoded.Request)
}

// formatDate returns the resolved options if date is null.
func (h *localeHost) formatDate(format *locale.DateFormat, date quickjs.Value, hasParts bool) (quickjs.Value, error) {
	const maxDateMilliseconds = 8.64e15
	if date == quickjs.Null {
		text, _ := json.Marshal(format.GetResolvedOptions()) // cannot fail
		return h.vm.ParseJSON(string(text))
	}
	milliseconds := date.GetNumber()
	if !(math.Abs(milliseconds) <= maxDateMilliseconds) {
		return quickjs.Undefined, h.newRangeError("the time to format must be a valid date, got %v", milliseconds)
	}
	if !hasParts {
		var text strings.Builder
		format.VisitParts(int64(milliseconds), func(_, value string) { text.WriteString(value) })
		return h.vm.NewString(text.String()).Disown(), nil
	}
	var parts []quickjs.Value
	shape := h.vm.NewShape([]quickjs.Atom{h.vm.NewAtom("type"), h.vm.NewAtom("value")})
	format.VisitParts(int64(milliseconds), func(partType, value string) {
		parts = append(parts, h.vm.NewObject(shape, []quickjs.Value{h.vm.NewString(partType), h.vm.NewString(value)}))
	})
	return h.vm.NewArray(parts), nil
}

// formatNumber takes a number, or a string that it formats exactly.
func (h *localeHost) formatNumber(format *locale.NumberFormat, number quickjs.Value) (quickjs.Value, error) {
	if number.Kind() != quickjs.KindString {
		return h.vm.NewString(format.FormatNumber(number.GetNumber())).Disown(), nil
	}
	decimal, _ := h.vm.GetString(number)
	if len(decimal) > maxDecimalBytes || !decimalPattern.MatchString(decimal) {
		return quickjs.Undefined, h.refuseRequest("a bigint or string to format must be a decimal number of at most %d characters", maxDecimalBytes)
	}
	return h.vm.NewString(format.FormatDecimal(decimal)).Disown(), nil
}

func (h *localeHost) compareStrings(collator *locale.Collator, first, second quickjs.Value) (quickjs.Value, error) {
	firstText, _ := h.vm.GetString(first)
	secondText, _ := h.vm.GetString(second)
	if max(len(firstText), len(secondText)) > maxCollatedBytes {
		return quickjs.Undefined, h.refuseRequest("a string to compare exceeds the limit of %d bytes", maxCollatedBytes)
	}
	return quickjs.NewNumber(float64(collator.CompareStrings(firstText, secondText))), nil
}
