package main

import (
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/bench/scenario"
	"github.com/readset/readset/internal/tools/bench/shapes"
)

func newShapesCommand() *cobra.Command {
	var options shapes.Options
	var printsJSON bool
	command := &cobra.Command{
		Use:   "shapes",
		Short: "Time large reads, large transactions and other uses beyond the dispatch workload",
		Long: "Time each shape at a usual size and at ten times that, on a cluster of its own. The exit status is 1 after a\n" +
			"failure or a wrong result. The shapes are " + strings.Join(shapes.ListShapeNames(), ", ") + ".",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if len(options.Shapes) == 0 {
				options.Shapes = shapes.ListShapeNames()
			}
			report, err := shapes.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return scenario.PrintReport(command.OutOrStdout(), report, printsJSON)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Shapes, "shapes", nil, "shapes to run (default: all)")
	flags.StringSliceVar(&options.Languages, "functions", shapes.LanguageNames, "languages of the app's functions")
	flags.StringSliceVar(&options.Transports, "transports", shapes.TransportNames, "how to call them; http subscribes by server-sent events")
	flags.Float64Var(&options.SizeFactor, "size-factor", 1, "multiplies every size")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "empty directory for the nodes' data and logs, kept afterwards (default: a temporary one)")
	flags.BoolVar(&printsJSON, "json", false, "print the report as one JSON object")
	return command
}
