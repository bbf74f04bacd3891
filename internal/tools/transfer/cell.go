package transfer

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"

	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// textMarker precedes text that a spreadsheet would evaluate or alter, or that would read back as
// something else.
const textMarker = "'"

var (
	// A spreadsheet turns text that matches decimalPattern into a number. It writes that with the same digits only if
	// the text matches shortestDecimalPattern, and has at most maxSpreadsheetDigitCount.
	decimalPattern         = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	shortestDecimalPattern = regexp.MustCompile(`^(0|[1-9]\d*)(\.\d*[1-9])?$`)
	// separatedNumberPattern excludes the numbers that are more likely codes, such as 007.5, +1.555 and 1 234,5.
	separatedNumberPattern = regexp.MustCompile(`^-?(0|[1-9]\d*)([.,]\d+)+([eE][-+]?\d+)?$`)
)

const maxSpreadsheetDigitCount = 11

// isAlteredNumber reports whether a spreadsheet turns text into a number with other digits.
func isAlteredNumber(text string) bool {
	return decimalPattern.MatchString(text) && (!shortestDecimalPattern.MatchString(text) || len(text)-strings.Count(text, ".") > maxSpreadsheetDigitCount)
}

// cellFormat converts between the values of one column and CSV cells. parse inverts format.
type cellFormat struct {
	*schema.Column
	isKey    bool
	shape    *recordShape
	position int // in a record
}

func newCellFormats(table *schema.Table, columns []*schema.Column, shape *recordShape) []cellFormat {
	formats := make([]cellFormat, len(columns))
	for position, column := range columns {
		formats[position] = cellFormat{Column: column, isKey: slices.Contains(table.Primary.Columns, column), shape: shape, position: position}
	}
	return formats
}

// isOnly reports whether the column holds nothing but kind, null and absent values.
func (f cellFormat) isOnly(kind value.Kind) bool {
	return f.Kinds&^(1<<value.Absent|1<<value.Null) == 1<<kind
}

// getEmptyValue returns the value of an empty cell. If it is Absent, the row check may refuse it.
func (f cellFormat) getEmptyValue() value.Value {
	switch {
	case f.IsOptional || f.isKey:
		return value.Value{}
	case f.Kinds.Has(value.Null):
		return value.Value{Kind: value.Null}
	case f.Kinds.Has(value.String):
		return value.NewString("")
	}
	return value.Value{}
}

// parseOtherKind reads cell as JSON, in a column that holds strings and other kinds.
func (f cellFormat) parseOtherKind(cell string) (value.Value, bool) {
	if f.Kinds&^(1<<value.Absent) == 1<<value.String {
		return value.Value{}, false
	}
	tree, err := value.ParseTree([]byte(cell))
	parsed := value.ConvertTree(tree)
	return parsed, err == nil && parsed.Kind != value.String && f.Kinds.Has(parsed.Kind)
}

func (f cellFormat) allowsText(cell string) bool {
	text := value.NewString(cell)
	return f.Kinds.Has(value.String) && f.Check(&text) == nil
}

// isNumeric reports whether cell is read with the file's decimal separator.
func (f cellFormat) isNumeric(cell string) bool {
	trimmed := strings.TrimSpace(cell)
	return f.isOnly(value.Number) ||
		f.Kinds.Has(value.Number) && isNumber(trimmed) && (separatedNumberPattern.MatchString(trimmed) && net.ParseIP(trimmed) == nil || !f.allowsText(cell))
}

func (f cellFormat) needsMarker(text string) bool {
	text = strings.TrimLeft(text, textMarker)
	trimmed := strings.TrimSpace(text)
	if trimmed == "" {
		return text != "" || f.getEmptyValue().Kind != value.String
	}
	_, isOtherKind := f.parseOtherKind(text)
	return isOtherKind || strings.ContainsAny(text[:1], "\t\r\n") || strings.ContainsAny(trimmed[:1], "=+-@") ||
		isAlteredNumber(trimmed) || f.isNumeric(text)
}

// isSuspect reports whether text gets a marker in an ambiguous record.
func (f cellFormat) isSuspect(text string) bool {
	return f.shape.isSuspect(strings.TrimLeft(text, textMarker), f.position)
}

// hasMarker reports whether parse removes the first character of cell.
func (f cellFormat) hasMarker(cell string) bool {
	return strings.HasPrefix(cell, textMarker) && (f.needsMarker(cell) || f.isSuspect(cell))
}

func (f cellFormat) format(field value.Value) string {
	switch {
	case field.Kind == value.String && (f.needsMarker(field.Text) || f.hasMarker(field.Text)):
		return textMarker + field.Text
	case field.Kind == value.String:
		return field.Text
	case field == f.getEmptyValue():
		return ""
	}
	return string(field.AppendJSON(nil))
}

// parse converts a cell. parseNumeric applies the file's decimal separator.
func (f cellFormat) parse(cell string, parseNumeric func(cell string, allowsText bool) (value.Value, error)) (value.Value, error) {
	trimmed := strings.TrimSpace(cell)
	isText := f.Kinds.Has(value.String)
	switch {
	case cell == "" || trimmed == "" && !isText:
		return f.getEmptyValue(), nil
	case isText && f.hasMarker(cell):
		return value.NewString(cell[1:]), nil
	case !isText && f.Kinds.Has(value.Null) && strings.EqualFold(trimmed, "null"):
		return value.Value{Kind: value.Null}, nil
	case f.isNumeric(cell):
		return parseNumeric(cell, f.allowsText(cell))
	case isText:
		if parsed, isOtherKind := f.parseOtherKind(cell); isOtherKind {
			return parsed, nil
		}
		return value.NewString(cell), nil
	case f.isOnly(value.Boolean):
		return parseBoolean(trimmed)
	}
	tree, err := value.ParseTree([]byte(cell))
	if err != nil {
		return value.Value{}, fmt.Errorf("expected %v, written as JSON: %w", f.Validator, err)
	}
	return value.ConvertTree(tree), nil
}

// checkExactNumbers is Validator.CheckExactNumbers for a cell that parse converted to parsed.
func (f cellFormat) checkExactNumbers(cell string, parsed value.Value) error {
	if parsed.Kind == value.Number && f.Validator.DecodesOwnNumbers() && !value.HasSameDigits(cell, parsed.Number) {
		return errors.New(schema.RoundingProblem)
	}
	if parsed.Kind == value.Composite {
		if violation := f.Validator.CheckExactNumbers([]byte(cell)); violation != nil {
			return violation
		}
	}
	return nil
}

func parseBoolean(cell string) (value.Value, error) {
	switch strings.ToLower(cell) {
	case "true", "t", "yes", "y", "1":
		return value.NewBoolean(true), nil
	case "false", "f", "no", "n", "0":
		return value.NewBoolean(false), nil
	}
	return value.Value{}, errors.New("expected true, false, yes, no, 1 or 0")
}
