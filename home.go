package readset

import (
	"fmt"

	"github.com/readset/readset/internal/server/schema"
)

// MutationOption is an argument of Mutation.
type MutationOption struct {
	home *schema.RequestHome
}

// RequestHome declares that the mutation usually writes the rows of table whose primary key starts with the values of the named
// arguments. The record that makes a retry run at most once is then stored beside those rows, which makes the commit faster.
// A wrong declaration changes no result.
func RequestHome[Row any](table *Table[Row], argumentNames ...string) MutationOption {
	return MutationOption{home: &schema.RequestHome{Table: table.declaration.definition.Name, Arguments: argumentNames}}
}

func (b *builtApp) verifyRequestHomes() error {
	for _, name := range b.ListFunctions() {
		if err := b.definition.VerifyRequestHome(b.functions[name].home, b.functions[name].arguments); err != nil {
			return fmt.Errorf("function %q: %w", name, err)
		}
	}
	return nil
}
