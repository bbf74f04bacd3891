package locale

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

//go:embed calendars.json
var calendarsJSON []byte

// calendarTable is the output of generate.ts.
type calendarTable struct {
	CLDR      string
	Calendars []calendar
	// Patterns maps a set of options, as joinOptions writes it, to its pattern in each calendar.
	Patterns map[string][]string

	locales []string // parallel to Calendars
}

type calendar struct {
	Locale, HourCycle, DecimalSeparator, MinusSign string
	Separators                                     map[string]string   // between a date and a time, by dateStyle
	Names                                          map[string][]string // by field of a pattern
}

var getCalendars = sync.OnceValue(func() *calendarTable {
	var table calendarTable
	requireEmbedded(0, json.Unmarshal(calendarsJSON, &table))
	for _, listed := range table.Calendars {
		table.locales = append(table.locales, listed.Locale)
	}
	return &table
})

// DateMethod selects the fields that are shown if the options name none.
type DateMethod string

// The JavaScript methods that format a date.
const (
	ToLocaleString     DateMethod = "toLocaleString"
	ToLocaleDateString DateMethod = "toLocaleDateString"
	ToLocaleTimeString DateMethod = "toLocaleTimeString"
	IntlDateTimeFormat DateMethod = "DateTimeFormat"
)

var (
	dateFields = []string{"weekday", "era", "year", "month", "day", "dateStyle"}
	timeFields = []string{"hour", "minute", "second", "timeStyle", "timeZoneName", "hourCycle"}

	numericWidths = []string{"numeric", "2-digit"}
	fieldValues   = map[string][]string{
		"weekday": {"short", "long"}, "era": {"short"}, "year": numericWidths, "month": {"numeric", "2-digit", "short", "long"}, "day": numericWidths,
		"hour": numericWidths, "minute": numericWidths, "second": numericWidths, "hourCycle": {"h12", "h23"},
		"timeZoneName": {"short", "shortOffset", "longOffset"},
		"dateStyle":    {"full", "long", "medium", "short"}, "timeStyle": {"long", "medium", "short"},
	}

	// patternElement matches a field, as in {month:long} or {era}, or else literal text.
	patternElement = regexp.MustCompile(`\{(\w+):?([\w-]*)\}|[^{]+`)
)

// DateFormat is an Intl.DateTimeFormat.
type DateFormat struct {
	calendar             *calendar
	location             *time.Location
	fields               fieldSet
	fractionDigitCount   int
	hasZoneAbbreviations bool
	elements             []element
}

// element is a field of a pattern, or literal text.
type element struct {
	partType, width string
	text            string   // of a literal
	names           []string // of a field that is not a number
}

// fieldSet holds the values of dateFields and timeFields that are present.
type fieldSet map[string]string

func (s fieldSet) hasAny(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return s[name] != "" })
}

func (s fieldSet) joinOptions(names ...string) string {
	var options []string
	for _, name := range names {
		if s[name] != "" {
			options = append(options, name+":"+s[name])
		}
	}
	return strings.Join(options, " ")
}

// NewDateFormat returns an error that names the locale or option that is not supported.
func NewDateFormat(method DateMethod, request Request) (*DateFormat, error) {
	table := getCalendars()
	r, locale := newOptionReader(request, table.locales)
	index := slices.Index(table.locales, locale)
	f := &DateFormat{calendar: &table.Calendars[index], location: r.readTimeZone(), fields: fieldSet{}}
	f.readFields(r, method)
	if f.fields["timeZoneName"] == "short" || f.fields["timeStyle"] == "long" {
		f.hasZoneAbbreviations = abbreviatedZone.MatchString(f.location.String())
		isSupported := f.hasZoneAbbreviations && (locale == "en-US" || locale == "en-CA") || locale == "en-US" && unabbreviatedZone.MatchString(f.location.String())
		if !isSupported {
			r.fail(`the short name of time zone %s in %s is not supported; use timeZoneName "shortOffset"`, f.location, locale)
		}
	}
	pattern := f.findPattern(r, index)
	if f.fractionDigitCount > 0 {
		pattern = regexp.MustCompile(`\{second:.*?\}`).ReplaceAllString(pattern, "${0}"+f.calendar.DecimalSeparator+"{fractionalSecond}")
	}
	for _, match := range patternElement.FindAllStringSubmatch(pattern, -1) {
		f.elements = append(f.elements, element{
			partType: cmp.Or(match[1], "literal"), width: match[2], text: match[0], names: f.calendar.Names[strings.Trim(match[0], "{}")],
		})
	}
	return f, r.finish()
}

// readFields follows CreateDateTimeFormat of ECMA-402.
func (f *DateFormat) readFields(r *optionReader, method DateMethod) {
	fields := f.fields
	for _, name := range slices.Concat(dateFields, timeFields) {
		if value := r.readString(name, fieldValues[name]...); value != "" {
			fields[name] = value
		}
	}
	r.readString("calendar", "gregory")
	r.readString("numberingSystem", "latn")
	f.fractionDigitCount, _ = r.readInteger("fractionalSecondDigits", 1, 3)
	hasDate, hasTime := fields.hasAny("weekday", "year", "month", "day"), fields.hasAny("hour", "minute", "second")
	setNumeric := func(names ...string) {
		for _, name := range names {
			fields[name] = "numeric"
		}
	}
	switch {
	case f.fractionDigitCount > 0 && (!fields.hasAny("second") || fields.hasAny("weekday")):
		r.fail("option fractionalSecondDigits is supported only with the option second, and without weekday")
	case fields.hasAny("dateStyle", "timeStyle") && (hasDate || hasTime || fields.hasAny("era", "timeZoneName")):
		r.fail("options dateStyle and timeStyle cannot be combined with options for single fields")
	case method == ToLocaleDateString && fields.hasAny("timeStyle"), method == ToLocaleTimeString && fields.hasAny("dateStyle"):
		r.fail("toLocaleDateString cannot take the option timeStyle, nor toLocaleTimeString the option dateStyle")
	case fields.hasAny("dateStyle", "timeStyle"):
	case method == ToLocaleString && !hasDate && !hasTime:
		setNumeric("year", "month", "day", "hour", "minute", "second")
	case method == ToLocaleTimeString && !hasTime:
		setNumeric("hour", "minute", "second")
	case method == ToLocaleDateString && !hasDate, !hasDate && !hasTime:
		setNumeric("year", "month", "day")
	}
	if isHour12, isPresent := r.readBoolean("hour12"); isPresent {
		fields["hourCycle"] = map[bool]string{true: "h12", false: "h23"}[isHour12]
	}
	if fields["hourCycle"] = cmp.Or(fields["hourCycle"], f.calendar.HourCycle); !fields.hasAny("hour", "timeStyle") {
		delete(fields, "hourCycle")
	}
}

// findPattern joins the pattern of the date and that of the time, in the calendar at index.
func (f *DateFormat) findPattern(r *optionReader, index int) string {
	fields := f.fields
	keys := []string{fields.joinOptions(dateFields...), fields.joinOptions(timeFields...)}
	if keys[0] == fields.joinOptions("weekday") { // a weekday alone is part of the pattern of the time
		keys = []string{strings.TrimSpace(keys[0] + " " + keys[1])}
	}
	var patterns []string
	for _, key := range keys {
		if found := getCalendars().Patterns[key]; found != nil {
			patterns = append(patterns, found[index])
		} else if strings.HasPrefix(key, "timeZoneName:") {
			patterns = append(patterns, "{timeZoneName}")
		} else if key != "" {
			r.fail("this combination of options is not supported: %s", f.fields.joinOptions(slices.Concat(dateFields, timeFields[:5])...))
		}
	}
	style := "short"
	switch {
	case fields["month"] == "long" && fields["weekday"] == "long":
		style = "full"
	case fields["month"] == "long":
		style = "long"
	case fields["month"] == "short":
		style = "medium"
	}
	return strings.Join(patterns, f.calendar.Separators[cmp.Or(fields["dateStyle"], style)])
}

// VisitParts calls visit with the type and the value of each element of formatToParts.
func (f *DateFormat) VisitParts(timeMillis int64, visit func(partType, value string)) {
	local := time.UnixMilli(timeMillis).In(f.location)
	for _, e := range f.elements {
		visit(e.partType, f.formatElement(&e, local))
	}
}

func (f *DateFormat) formatElement(e *element, local time.Time) string {
	var number int
	switch e.partType {
	case "literal":
		return e.text
	case "timeZoneName":
		return f.formatZoneName(local)
	case "fractionalSecond":
		return fmt.Sprintf("%03d", local.Nanosecond()/1e6)[:f.fractionDigitCount]
	case "era":
		return e.names[min(max(local.Year(), 0), 1)]
	case "dayPeriod":
		return e.names[local.Hour()/12]
	case "weekday":
		return e.names[local.Weekday()]
	case "year":
		number = max(local.Year(), 1-local.Year()) // the year 0 is 1 BC
	case "month":
		if number = int(local.Month()); e.names != nil {
			return e.names[number-1]
		}
	case "day":
		number = local.Day()
	case "hour":
		if number = local.Hour(); f.fields["hourCycle"] == "h12" {
			number = (number+11)%12 + 1
		}
	case "minute":
		number = local.Minute()
	case "second":
		number = local.Second()
	}
	if e.width == "2-digit" {
		return strconv.Itoa(100 + number%100)[1:]
	}
	return strconv.Itoa(number)
}

func (f *DateFormat) formatZoneName(local time.Time) string {
	abbreviation, offsetSeconds := local.Zone()
	hasShortName := abbreviation == "UTC" || local.Unix() >= 0 && (abbreviation == "GMT" || f.hasZoneAbbreviations && slices.Contains(shortZoneNames, abbreviation))
	if style := f.fields["timeZoneName"]; strings.HasSuffix(style, "Offset") || !hasShortName {
		return formatOffset(offsetSeconds, f.calendar.MinusSign, style == "longOffset")
	}
	return abbreviation
}

// GetResolvedOptions returns the result of resolvedOptions.
func (f *DateFormat) GetResolvedOptions() map[string]any {
	options := map[string]any{"locale": f.calendar.Locale, "calendar": "gregory", "numberingSystem": "latn", "timeZone": f.location.String()}
	for name, value := range f.fields {
		options[name] = value
	}
	for _, e := range f.elements {
		if f.fields[e.partType] != "" && e.width != "" {
			options[e.partType] = e.width // the pattern's, which may differ from the request's
		}
	}
	if f.fields.hasAny("hourCycle") {
		options["hour12"] = f.fields["hourCycle"] == "h12"
	}
	if f.fractionDigitCount > 0 {
		options["fractionalSecondDigits"] = f.fractionDigitCount
	}
	return options
}
