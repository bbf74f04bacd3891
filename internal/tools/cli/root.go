// Package cli is the command line of the readset binary, and of users' binaries that compile in Go
// functions. Each command has its own file.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/readset/readset/internal/base/version"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/catalog"
)

// Options describes what a binary adds to the standard commands.
type Options struct {
	// ExtraCommands are commands whose packages import this one.
	ExtraCommands []*cobra.Command
	// GoApp is the Go functions that this binary's servers run, or nil.
	GoApp *catalog.GoApp
}

// Main runs the command named by the process arguments, and exits with status 1 if it fails. The
// first SIGINT or SIGTERM cancels the command's context; the second ends the process.
func Main(options Options) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	err := NewRootCommand(options).ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "readset:", err)
		os.Exit(1)
	}
}

// NewRootCommand returns the command tree.
func NewRootCommand(options Options) *cobra.Command {
	root := newGroupCommand("readset", "A reactive database on a sharded, replicated, transactional store")
	root.Long = root.Short + ".\n\nEvery flag can also be set in the environment: --data-dir is READSET_DATA_DIR."
	root.Version = fmt.Sprintf("%s (cluster versions %d to %d, %s, %s/%s)", version.GetName(), clusterversion.Initial, clusterversion.Latest, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	root.SilenceUsage = true
	root.SilenceErrors = true
	root.PersistentFlags().String("log-level", "info", "lowest level to log: debug, info, warn or error")
	root.PersistentFlags().String("log-format", "text", "log format: text or json")
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := applyEnvironment(command.Flags()); err != nil {
			return err
		}
		return attachLogger(command)
	}
	root.AddCommand(newStorageCommand(), newClusterCommand(options), newStatusCommand(), newRegionCommand(), newNodeCommand(), newCertsCommand())
	root.AddCommand(newInitCommand(), newServerCommand(options), newDevCommand(options), newSandboxCommand(options), newDeployCommand(), newRunCommand(), newWatchCommand())
	root.AddCommand(newJobCommand(), newEnvCommand(), newLogsCommand(), newImportCommand(), newExportCommand(), newChangesCommand(), newBackupCommand(), newRestoreCommand())
	if options.GoApp != nil {
		root.AddCommand(newGoVersionCommand(options.GoApp))
	}
	root.AddCommand(options.ExtraCommands...)
	addUsageToArgumentErrors(root)
	return root
}

// addUsageToArgumentErrors makes an error in the positional arguments of parent's subcommands show
// the expected ones.
func addUsageToArgumentErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		addUsageToArgumentErrors(command)
		if check := command.Args; check != nil && !command.HasSubCommands() {
			command.Args = func(command *cobra.Command, arguments []string) error {
				if err := check(command, arguments); err != nil {
					return fmt.Errorf("%w; usage: %s", err, command.UseLine())
				}
				return nil
			}
		}
	}
}

// newGroupCommand returns a command that only holds subcommands, and rejects unknown ones.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// variableAnnotation marks a flag whose value is from the environment.
const variableAnnotation = "variable"

// isArgument reports whether the command line, and not the environment, has set a flag.
func isArgument(command *cobra.Command, name string) bool {
	flag := command.Flag(name)
	return flag.Changed && flag.Annotations[variableAnnotation] == nil
}

// applyEnvironment sets each flag that is absent from the arguments from its READSET_ variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "READSET_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		_, isBuiltIn := flag.Annotations[cobra.FlagSetByCobraAnnotation] // --help and --version
		if value := os.Getenv(name); value != "" && !flag.Changed && !isBuiltIn {
			if err := errors.Join(flags.Set(flag.Name, value), flags.SetAnnotation(flag.Name, variableAnnotation, []string{name})); err != nil {
				failures = append(failures, fmt.Errorf("environment variable %s: %w", name, err))
			}
		}
	})
	return errors.Join(failures...)
}

type loggerKey struct{}

// GetLogger returns the running command's logger, which writes to standard error.
func GetLogger(command *cobra.Command) *slog.Logger {
	return command.Context().Value(loggerKey{}).(*slog.Logger)
}

func attachLogger(command *cobra.Command) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(command.Flag("log-level").Value.String())); err != nil {
		return fmt.Errorf("--log-level must be debug, info, warn or error: %w", err)
	}
	handlerOptions := &slog.HandlerOptions{Level: level}
	var handler slog.Handler
	switch format := command.Flag("log-format").Value.String(); format {
	case "text":
		handler = slog.NewTextHandler(command.ErrOrStderr(), handlerOptions)
	case "json":
		handler = slog.NewJSONHandler(command.ErrOrStderr(), handlerOptions)
	default:
		return fmt.Errorf("--log-format must be text or json, got %q", format)
	}
	command.SetContext(context.WithValue(command.Context(), loggerKey{}, slog.New(handler)))
	return nil
}
