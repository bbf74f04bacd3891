package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/starter"
)

func newInitCommand() *cobra.Command {
	var language string
	command := &cobra.Command{
		Use:   "init DIR",
		Short: "Create a starter app with a live page",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			files, err := starter.Write(directory, language)
			if err != nil {
				return err
			}
			steps := "  readset dev\n"
			if language == starter.Go {
				steps = "  go mod edit -replace github.com/readset/readset=PATH_OF_YOUR_READSET_CHECKOUT\n  go mod tidy\n  go run . dev\n"
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Created %s in %s.\nIn that directory, run:\n%s", strings.Join(files, ", "), directory, steps)
			return err
		},
	}
	command.Flags().StringVar(&language, "language", starter.TypeScript, "language of the functions: typescript or go")
	return command
}
