package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/sandbox"
)

func newSandboxCommand(options Options) *cobra.Command {
	command := &cobra.Command{
		Use:    "sandbox",
		Short:  `Run an app in memory for "readset/test", until standard input ends`,
		Hidden: true,
		Args:   cobra.NoArgs,
	}
	appDirectory := command.Flags().String("app", "", "directory with schema.ts and the function modules")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		go func() {
			_, _ = io.Copy(io.Discard, command.InOrStdin()) // it also ends when the test's process is killed
			cancel()
		}()
		logger := slog.New(stackPrinter{GetLogger(command).Handler(), command.ErrOrStderr()})
		running, err := sandbox.Start(ctx, sandbox.Options{GoApp: options.GoApp, AppDirectory: *appDirectory, Logger: logger})
		if err != nil {
			return err
		}
		err = json.NewEncoder(command.OutOrStdout()).Encode(running.Access)
		if err == nil {
			<-ctx.Done()
		}
		return errors.Join(err, running.Stop())
	}
	return command
}
