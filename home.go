package readset

import (
	"errors"
	"fmt"

	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/schema"
)

// RequestHome declares that the mutation usually writes the rows of table whose primary key starts with the values of the named
// arguments. The record that makes a retry run at most once is then stored beside those rows, which makes the commit faster.
// A wrong declaration changes no result.
func RequestHome[Row any](table *Table[Row], argumentNames ...string) FunctionOption {
	return FunctionOption{func(declared *functionDeclaration) error {
		switch {
		case !declared.kind.Has(function.Writes):
			return errors.New("only a mutation can have a RequestHome")
		case declared.home != nil:
			return errors.New("it has more than one RequestHome")
		}
		declared.home = &schema.RequestHome{Table: table.declaration.definition.Name, Arguments: argumentNames}
		return nil
	}}
}

func (b *builtApp) verifyRequestHomes() error {
	for _, name := range b.ListFunctions() {
		if err := b.definition.VerifyRequestHome(b.functions[name].home, b.functions[name].arguments); err != nil {
			return fmt.Errorf("function %q: %w", name, err)
		}
	}
	return nil
}
