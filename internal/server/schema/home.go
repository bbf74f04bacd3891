package schema

import (
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/readset/readset/internal/protocol"
)

// RequestHome declares that a mutation usually writes the rows of Table whose primary key starts with the values of Arguments.
type RequestHome struct {
	Table     string   `json:"table"`
	Arguments []string `json:"args"`
}

// VerifyRequestHome returns an error unless home, which may be nil, fits the schema and a mutation with the given arguments.
func (d Definition) VerifyRequestHome(home *RequestHome, arguments *Validator) error {
	if home == nil {
		return nil
	}
	table := d.FindTable(home.Table)
	if table == nil {
		return fmt.Errorf("the request home names table %q, which the schema does not have", home.Table)
	}
	if keyLength := max(1, len(table.PrimaryKey)); len(home.Arguments) > keyLength {
		return fmt.Errorf("the request home names %d arguments, but the primary key of table %q has length %d", len(home.Arguments), home.Table, keyLength)
	}
	for _, name := range home.Arguments {
		if arguments.Type == TypeObject && !slices.ContainsFunc(arguments.Fields, func(field Field) bool { return field.Name == name }) {
			return fmt.Errorf("the request home names %q, which is not an argument of the mutation", name)
		}
	}
	return nil
}

// BindRequestHome returns the rule that clients evaluate for home, or nil if home is nil or its table is missing.
func (s *Schema) BindRequestHome(home *RequestHome) *protocol.HomeRule {
	if home == nil || s.tablesByName[home.Table] == nil {
		return nil
	}
	return &protocol.HomeRule{Prefix: hex.EncodeToString(s.tablesByName[home.Table].Primary.Prefix), Arguments: append([]string{}, home.Arguments...)}
}
