package schema

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/value"
)

// MaxArgumentBytes limits the JSON arguments of one call.
const MaxArgumentBytes = 16 << 20

func (v *Validator) newMismatch(actual string) *Violation {
	return &Violation{Problem: fmt.Sprintf("expected %v, got %s", v, actual)}
}

// CanonicalizeArguments checks a JSON object, and returns it in a form that is equal for equal
// values. Empty arguments are the empty object. The error is a *function.Error.
func (v *Validator) CanonicalizeArguments(arguments []byte) (canonical []byte, err error) {
	if len(arguments) > MaxArgumentBytes {
		return nil, function.NewError(errorcode.LimitExceeded,
			"args: %d bytes exceed the limit of %d", len(arguments), MaxArgumentBytes)
	}
	if len(arguments) == 0 {
		arguments = []byte("{}")
	}
	if canonical = v.canonicalizeFlatObject(arguments); canonical == nil {
		canonical, err = v.canonicalizeObject(arguments)
	}
	if err == nil && v.CheckGoArguments != nil {
		if violation := v.CheckExactNumbers(arguments); violation != nil {
			return nil, newArgumentError(violation)
		}
		if err := v.CheckGoArguments(canonical); err != nil {
			return nil, newArgumentError(&Violation{Problem: err.Error(), redactedProblem: "a value does not fit its Go type"})
		}
	}
	return canonical, err
}

// canonicalizeFlatObject returns what canonicalizeObject does, or nil to leave the case to it.
func (v *Validator) canonicalizeFlatObject(arguments []byte) []byte {
	members, isFlat := value.ParseFlatObject(make([]value.Member, 0, value.MaxFlatMemberCount), string(arguments))
	if !isFlat || v.Type != TypeObject {
		return nil
	}
	matchCount := 0 // below len(members) if a name is undeclared or repeated
	for _, field := range v.Fields {
		position := slices.IndexFunc(members, func(member value.Member) bool { return member.Name == field.Name })
		if position >= 0 && field.Validator.acceptsScalar(members[position].Value) {
			matchCount++
		} else if !field.IsOptional {
			return nil
		}
	}
	if matchCount < len(members) {
		return nil
	}
	slices.SortFunc(members, func(a, b value.Member) int { return strings.Compare(a.Name, b.Name) })
	canonical := append(make([]byte, 0, len(arguments)), '{')
	for _, member := range members {
		canonical = append(member.Value.AppendJSON(append(value.AppendString(canonical, member.Name), ':')), ',')
	}
	return value.CloseList(canonical, '}')
}

func (v *Validator) canonicalizeObject(arguments []byte) ([]byte, error) {
	object, violation := parseObject(arguments)
	if violation == nil {
		violation = v.checkTree(object)
	}
	if violation != nil {
		return nil, newArgumentError(violation)
	}
	return value.AppendTree(make([]byte, 0, len(arguments)), object), nil
}

func parseObject(text []byte) (map[string]value.Tree, *Violation) {
	tree, err := value.ParseTree(text)
	if err != nil {
		return nil, newParseViolation(err)
	}
	object, isObject := tree.(map[string]value.Tree)
	if !isObject {
		return nil, &Violation{Problem: "expected an object, got " + describeTree(tree)}
	}
	return object, nil
}

func describeTree(tree value.Tree) string {
	switch tree.(type) {
	case []value.Tree:
		return "an array"
	case map[string]value.Tree:
		return "an object"
	}
	return value.ConvertTree(tree).Kind.String()
}

// check tests one field of a row, and makes the text of a Composite canonical.
func (f *Field) check(field *value.Value) *Violation {
	switch {
	case field.Kind == value.Absent:
		if f.IsOptional {
			return nil
		}
		return f.Validator.newMismatch(field.Kind.String())
	case field.Kind == value.Composite:
		tree, err := value.ParseTree([]byte(field.Text))
		if err != nil {
			return newParseViolation(err)
		}
		*field = value.ConvertTree(tree)
		return f.Validator.checkTree(tree)
	case field.Kind == value.Number && !value.IsFinite(field.Number):
		return &Violation{Problem: "expected a finite number, got NaN or an infinity"}
	case field.Kind == value.String && !utf8.ValidString(field.Text):
		return &Violation{Problem: "the string is not valid Unicode"}
	}
	return f.Validator.checkScalar(*field)
}

// CheckValue returns nil or a *Violation.
func (v *Validator) CheckValue(checked value.Value) error {
	if violation := (&Field{Validator: v}).check(&checked); violation != nil {
		return violation
	}
	return nil
}

// CheckJSON returns an error that names the first part of text that the validator refuses.
func (v *Validator) CheckJSON(text []byte) error {
	tree, err := value.ParseTree(text)
	if err != nil {
		return err
	}
	if violation := v.checkTree(tree); violation != nil {
		return violation
	}
	return nil
}

func (v *Validator) checkScalar(scalar value.Value) *Violation {
	switch {
	case v.acceptsScalar(scalar):
		return nil
	case v.GetKinds().Has(scalar.Kind):
		return v.newMismatch("another " + strings.TrimPrefix(scalar.Kind.String(), "a "))
	}
	return v.newMismatch(scalar.Kind.String())
}

func (v *Validator) acceptsScalar(scalar value.Value) bool {
	switch v.Type {
	case TypeAny:
		return v.Recursion == nil || v.Recursion.acceptsScalar(scalar)
	case TypeInteger:
		_, isInteger := value.ConvertToSafeInteger(scalar.Number)
		return scalar.Kind == value.Number && isInteger && v.Go.Format.accepts(scalar)
	case TypeLiteral:
		return scalar == value.ConvertTree(v.Value)
	case TypeUnion:
		return slices.ContainsFunc(v.Members, func(member *Validator) bool { return member.acceptsScalar(scalar) })
	default:
		return v.GetKinds().Has(scalar.Kind) && v.Go.Format.accepts(scalar)
	}
}

func (v *Validator) checkTree(tree value.Tree) *Violation {
	array, isArray := tree.([]value.Tree)
	object, isObject := tree.(map[string]value.Tree)
	switch {
	case v.Recursion != nil:
		return v.Recursion.checkTree(tree)
	case v.Type == TypeAny:
		return nil
	case !isArray && !isObject:
		return v.checkScalar(value.ConvertTree(tree))
	case v.Type == TypeUnion:
		return v.checkUnion(tree)
	case v.Type == TypeObject && isObject:
		return v.checkObject(object)
	case v.Type == TypeArray && isArray:
		if v.Go.Length != 0 && len(array) != v.Go.Length {
			return &Violation{Problem: fmt.Sprintf("expected %d elements, got %d", v.Go.Length, len(array))}
		}
		for index, element := range array {
			if violation := v.Element.checkTree(element); violation != nil {
				return violation.prependPath("[" + strconv.Itoa(index) + "]")
			}
		}
		return nil
	case v.Type == TypeRecord && isObject:
		for _, name := range slices.Sorted(maps.Keys(object)) {
			if violation := v.Element.checkTree(object[name]); violation != nil {
				return violation.prependSteps(name, redactedName)
			}
		}
		return nil
	}
	return v.newMismatch(describeTree(tree))
}

// checkUnion reports the violation inside the only member that has the shape of the array or
// object, if there is exactly one.
func (v *Validator) checkUnion(tree value.Tree) *Violation {
	var nested []*Violation
	for _, member := range v.Members {
		violation := member.checkTree(tree)
		if violation == nil {
			return nil
		}
		if violation.Path != "" {
			nested = append(nested, violation)
		}
	}
	switch len(nested) {
	case 0:
		return v.newMismatch(describeTree(tree))
	case 1:
		return nested[0]
	}
	return newUnionViolation(nested[0])
}

func (v *Validator) checkObject(object map[string]value.Tree) *Violation {
	if name, exists := findUndeclared(object, func(name string) bool { return findField(v.Fields, name) != nil }); exists {
		return newUndeclaredViolation(name)
	}
	for _, field := range v.Fields {
		var violation *Violation
		if member, isPresent := object[field.Name]; isPresent {
			violation = field.Validator.checkTree(member)
		} else {
			violation = field.check(&value.Value{})
		}
		if violation != nil {
			return violation.prependPath(field.Name)
		}
	}
	return nil
}

// findUndeclared returns the lowest undeclared name, so that the error is deterministic.
func findUndeclared(object map[string]value.Tree, isDeclared func(string) bool) (lowest string, exists bool) {
	for name := range object {
		if !isDeclared(name) && (!exists || name < lowest) {
			lowest, exists = name, true
		}
	}
	return lowest, exists
}
