package schema

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/readset/readset/internal/server/value"
)

// GoConstraint narrows a Validator to the values that a Go type can read. It is stored with the
// schema, so it binds every writer of the table, in either language.
type GoConstraint struct {
	// Format is a range or a syntax that every server can check.
	Format Format `json:"format,omitzero"`
	// Length is the element count of a Go array.
	Length int `json:"length,omitzero"`
	// Decoder names a type whose values only the Go app can check, with Field.CheckGoValue.
	Decoder string `json:"decoder,omitzero"`
}

// Format is a key of integerRanges, or one of the constants.
type Format string

// The formats other than those of integers, which are named after their reflect.Kind.
const (
	FormatFloat32 Format = "float32"
	FormatTime    Format = "time"
	FormatBase64  Format = "base64"
)

var integerRanges = map[Format]struct{ minimum, maximum float64 }{
	"int8":   {math.MinInt8, math.MaxInt8},
	"int16":  {math.MinInt16, math.MaxInt16},
	"int32":  {math.MinInt32, math.MaxInt32},
	"uint8":  {0, math.MaxUint8},
	"uint16": {0, math.MaxUint16},
	"uint32": {0, math.MaxUint32},
	"uint64": {0, value.MaxSafeInteger},
	"uint":   {0, value.MaxSafeInteger},
}

// float32Overflow is the lowest number that rounds to infinity as a float32.
const float32Overflow = 0x1.ffffffp127

// timePattern refuses what time.Parse accepts beyond RFC 3339: an hour of one digit, a decimal comma, and offsets up to 24:60.
var timePattern = regexp.MustCompile(`^.{10}T\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$`)

// accepts requires a scalar that has the validator's type.
func (f Format) accepts(scalar value.Value) bool {
	switch f {
	case "":
		return true
	case FormatFloat32:
		return math.Abs(scalar.Number) < float32Overflow
	case FormatTime:
		_, err := time.Parse(time.RFC3339, scalar.Text)
		return err == nil && timePattern.MatchString(scalar.Text)
	case FormatBase64:
		_, err := base64.StdEncoding.DecodeString(scalar.Text)
		return err == nil
	}
	limits := integerRanges[f]
	return limits.minimum <= scalar.Number && scalar.Number <= limits.maximum
}

func (f Format) describe() string {
	switch f {
	case FormatFloat32:
		return "a number within the range of a float32"
	case FormatTime:
		return "an RFC 3339 time such as 2027-01-07T09:30:00Z"
	case FormatBase64:
		return "a base64 string"
	}
	return fmt.Sprintf("an integer between %.0f and %.0f", integerRanges[f].minimum, integerRanges[f].maximum)
}

// includes reports whether c is known to accept every value that other accepts.
func (c GoConstraint) includes(other GoConstraint) bool {
	limits, isInteger := integerRanges[c.Format]
	if otherLimits, isOtherInteger := integerRanges[other.Format]; isInteger && isOtherInteger {
		other.Format = c.Format
		return c == other && limits.minimum <= otherLimits.minimum && otherLimits.maximum <= limits.maximum
	}
	return c == other || c == GoConstraint{}
}

// NeedsGoCode reports whether a part of the validator has a GoConstraint.Decoder.
func (v *Validator) NeedsGoCode() bool {
	return v != nil && (v.Go.Decoder != "" || v.Element.NeedsGoCode() || slices.ContainsFunc(v.Members, (*Validator).NeedsGoCode) ||
		slices.ContainsFunc(v.Fields, func(field Field) bool { return field.Validator.NeedsGoCode() }))
}

// RoundingProblem describes a number that a Go type with its own decoder would get with other digits.
const RoundingProblem = "the number has more digits than a 64-bit float holds; round it, or use a string"

// DecodesOwnNumbers reports whether a Go type that may keep every digit, such as json.Number, reads the numbers in a value.
func (v *Validator) DecodesOwnNumbers() bool {
	v = v.unwrapGoType()
	return v.Type == TypeAny && v.Go.Decoder != ""
}

// unwrapGoType returns the validator of the Go type behind any pointers and recursion.
func (v *Validator) unwrapGoType() *Validator {
	switch {
	case v.Recursion != nil:
		return v.Recursion.unwrapGoType()
	case v.Type == TypeUnion && v.Members[0].NeedsGoCode():
		return v.Members[0].unwrapGoType()
	}
	return v
}

// CheckExactNumbers refuses valid JSON if parsing would round a number in a part that DecodesOwnNumbers.
func (v *Validator) CheckExactNumbers(text []byte) *Violation {
	if !v.NeedsGoCode() || !value.MayHaveRoundedNumber(text) {
		return nil
	}
	return v.checkNextNumbers(jsontext.NewDecoder(bytes.NewBuffer(text)))
}

// checkNextNumbers consumes one value. The text is valid, so no read fails.
func (v *Validator) checkNextNumbers(decoder *jsontext.Decoder) *Violation {
	v = v.unwrapGoType()
	kind := decoder.PeekKind()
	if v.Type == TypeAny || kind != '[' && kind != '{' {
		if text, _ := decoder.ReadValue(); v.DecodesOwnNumbers() && value.CheckExactNumbers(text) != nil {
			return &Violation{Problem: RoundingProblem}
		}
		return nil
	}
	_, _ = decoder.ReadToken()
	for index := 0; !slices.Contains([]jsontext.Kind{']', '}', 0}, decoder.PeekKind()); index++ {
		step, child := "["+strconv.Itoa(index)+"]", v.Element
		redactedStep := step
		if kind == '{' {
			name, _ := decoder.ReadToken()
			step, redactedStep = name.String(), redactedName
			if field := findField(v.Fields, step); field != nil {
				child, redactedStep = field.Validator, step
			}
		}
		if child == nil {
			_ = decoder.SkipValue()
		} else if violation := child.checkNextNumbers(decoder); violation != nil {
			return violation.prependSteps(step, redactedStep)
		}
	}
	_, _ = decoder.ReadToken()
	return nil
}

// RemoveGoConstraints returns a copy of the validator as TypeScript would declare it.
func (v *Validator) RemoveGoConstraints() *Validator {
	return v.rewrite(func(part *Validator) { part.Go = GoConstraint{} })
}

// MakeOpaque returns a copy of the validator as releases up to 9c81c87 stored it; see Validator.OpaqueName.
func (v *Validator) MakeOpaque() *Validator {
	return v.rewrite(func(part *Validator) {
		if part.OpaqueName != "" {
			*part = Validator{Type: TypeAny, Go: GoConstraint{Decoder: part.OpaqueName}}
		}
	})
}

// rewrite copies the validator, and calls edit for each part of the copy.
func (v *Validator) rewrite(edit func(*Validator)) *Validator {
	if v == nil {
		return nil
	}
	copied := *v
	copied.Element, copied.Members = v.Element.rewrite(edit), nil
	copied.Fields = convertFields(v.Fields, func(field *Validator) *Validator { return field.rewrite(edit) })
	for _, member := range v.Members {
		copied.Members = append(copied.Members, member.rewrite(edit))
	}
	edit(&copied)
	return &copied
}

// RemoveGoConstraints returns a copy of the table as TypeScript would declare it.
func (t TableDefinition) RemoveGoConstraints() TableDefinition {
	t.Fields = convertFields(t.Fields, (*Validator).RemoveGoConstraints)
	return t
}

// MakeOpaque applies Validator.MakeOpaque to a copy of the table.
func (t TableDefinition) MakeOpaque() TableDefinition {
	t.Fields = convertFields(t.Fields, (*Validator).MakeOpaque)
	return t
}

func convertFields(fields []Field, convert func(*Validator) *Validator) (converted []Field) {
	for _, field := range fields {
		converted = append(converted, Field{Name: field.Name, Validator: convert(field.Validator), IsOptional: field.IsOptional})
	}
	return converted
}

// BindGoChecks lets the table check its values with the Go code that declares it. It must precede
// any other use of the table.
func (t *Table) BindGoChecks(declared *TableDefinition) {
	for _, field := range declared.Fields {
		if column := t.FindColumn(field.Name); column != nil && column.needsGoCode {
			column.CheckGoValue = field.CheckGoValue
		}
	}
}

// LacksGoCode reports whether the table has a column whose values this server cannot check.
func (t *Table) LacksGoCode() bool {
	return slices.ContainsFunc(t.Columns, func(column Column) bool { return column.needsGoCode && column.CheckGoValue == nil })
}

// HasQueuedColumn reports whether servers without the Go code of a Change.Successor queue any of its values.
func (t *Table) HasQueuedColumn() bool {
	return slices.ContainsFunc(t.Columns, func(column Column) bool { return column.isQueued })
}

// IsCheckDeferred reports whether this server must queue the values of a column of a Change.Successor.
func (c *Column) IsCheckDeferred() bool { return c.isQueued && c.CheckGoValue == nil }

// checkGoValue requires a value that is present and passed Field.check.
func (c *Column) checkGoValue(field value.Value) *Violation {
	if c.IsCheckDeferred() {
		return nil
	}
	if c.CheckGoValue == nil {
		return &Violation{Problem: "only the version of the Go app that declares its type can check a value, and this server has another"}
	}
	err := c.CheckGoValue(field)
	if violation, isViolation := errors.AsType[*Violation](err); isViolation || err == nil {
		return violation
	}
	return &Violation{Problem: err.Error()}
}
