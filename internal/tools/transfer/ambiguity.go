package transfer

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// Ambiguity is a kind of record that is well formed, but more likely a mistake than a row. Such a
// record is refused, never skipped or repaired.
type Ambiguity string

// The ambiguities, as the flag --accept names them.
const (
	Headers   Ambiguity = "headers"   // the header of another file that was appended
	Totals    Ambiguity = "totals"    // the sums of a report
	Multiline Ambiguity = "multiline" // rows between two stray quotes
	Rounded   Ambiguity = "rounded"   // a long number of which a spreadsheet has kept six digits
	Expired   Ambiguity = "expired"   // a row that its table's lifetime removes at once, also in JSON Lines
)

var ambiguities = []Ambiguity{Headers, Totals, Multiline, Rounded, Expired}

// roundedPattern matches what a spreadsheet saves for a whole number of 12 to 16 digits, such as a time in milliseconds.
var roundedPattern = regexp.MustCompile(`^-?[1-9]([.,]\d{1,5})?E\+1[1-5]$`)

// totalPattern matches the label of a total. Its only group is not empty if the label has other words, except a count.
// An identifier such as SUM-001 is no label.
var totalPattern = regexp.MustCompile(`(?is)^[\s\pZ]*(?:grand[\s\pZ]|sub[-\s\pZ]?)?(?:totals?|totale|totaal|sum|summe|gesamt\pL*|somme|suma)` +
	`(?:[^\pL\pN]*$|[\s\pZ*.]*[:(]|[\s\pZ=]+\d|[*.,]*[\s\pZ/=]+(.))`)

// subtotalPattern matches the label that a spreadsheet gives the total of a group, such as "Chicago Total".
var subtotalPattern = regexp.MustCompile(`^[^'].*[\s\pZ](?:Total|TOTAL|Subtotal|SUBTOTAL)[\s\pZ:*]*$`)

// recordShape is what the header of a file says of its records. A cell that starts with textMarker
// is no heading or total, so an export can write any row.
type recordShape struct {
	delimiter rune
	cellCount int
	headings  map[string]bool // the folded names of the table's fields and of the file's columns
}

func newRecordShape(delimiter rune, headerCells, fieldNames []string) *recordShape {
	shape := &recordShape{delimiter: delimiter, cellCount: len(headerCells), headings: map[string]bool{}}
	for _, name := range slices.Concat(headerCells, fieldNames) {
		shape.headings[foldName(name)] = true
	}
	delete(shape.headings, "")
	return shape
}

// findAmbiguity returns Headers or Totals if a record has that ambiguity and accepted lacks it, or else "".
func (s *recordShape) findAmbiguity(cells []string, accepted []Ambiguity) Ambiguity {
	switch {
	case !slices.Contains(accepted, Headers) && s.isHeader(cells):
		return Headers
	case !slices.Contains(accepted, Totals) && isTotal(cells):
		return Totals
	}
	return ""
}

// isMultiline reports whether a record has the ambiguity Multiline. A stray quote may precede an apostrophe, so textMarker
// counts only if every cell is quoted, as in an export.
func (s *recordShape) isMultiline(cells []string, isFullyQuoted bool) bool {
	for position, cell := range cells {
		if s.holdsRows(cell, position) && (!isFullyQuoted || !strings.HasPrefix(cell, textMarker)) {
			return true
		}
	}
	return false
}

// isSuspect reports whether a cell can make its record ambiguous.
func (s *recordShape) isSuspect(cell string, position int) bool {
	return s.isHeading(cell) || totalPattern.MatchString(cell) || subtotalPattern.MatchString(cell) || s.holdsRows(cell, position)
}

// isHeader reports whether all filled cells are headings, or two or more that are at least half.
func (s *recordShape) isHeader(cells []string) bool {
	headingCount, otherCount := 0, 0
	for position, cell := range cells {
		if s.isHeading(cell) {
			headingCount++
		} else if hasContent(cell) {
			otherCount++
		}
		if otherCount > headingCount+len(cells)-1-position {
			return false
		}
	}
	return headingCount >= 2 || headingCount == 1 && otherCount == 0
}

// isHeading excludes JSON such as ["id"] or true, which can have no marker.
func (s *recordShape) isHeading(cell string) bool {
	const maxHeadingBytes = 512
	return len(cell) <= maxHeadingBytes && !strings.HasPrefix(cell, textMarker) && s.headings[foldName(cell)] && !jsontext.Value(cell).IsValid()
}

// isTotal reports whether the first filled cell is the label of a total. If it has other words, as
// in the name of a company, the remaining cells must have no text.
func isTotal(cells []string) bool {
	position := slices.IndexFunc(cells, hasContent)
	if position < 0 {
		return false
	}
	match, rest := totalPattern.FindStringSubmatch(cells[position]), cells[position+1:]
	if match != nil && match[1] == "" {
		return true
	}
	return !slices.ContainsFunc(rest, func(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }) &&
		(match != nil || slices.ContainsFunc(rest, hasContent) && subtotalPattern.MatchString(cells[position]))
}

// holdsRows reports whether a record would be several complete rows without the quotes of this cell.
func (s *recordShape) holdsRows(cell string, position int) bool {
	if strings.IndexByte(cell, '\n') < 0 && strings.IndexByte(cell, '\r') < 0 {
		return false
	}
	var counts []int // of delimiters, by line
	for line := range strings.SplitSeq(strings.ReplaceAll(cell, "\r", "\n"), "\n") {
		counts = append(counts, strings.Count(line, string(s.delimiter)))
	}
	last := len(counts) - 1
	return counts[0] >= s.cellCount-1-position && (counts[last] == position || slices.Contains(counts[1:last], s.cellCount-1))
}
