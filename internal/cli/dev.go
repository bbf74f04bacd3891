package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/localcluster"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/typescript"
)

// devCommand holds the flags of "readset dev".
type devCommand struct {
	serverFlags
	options                     Options
	appDirectory, dataDirectory string
}

func newDevCommand(options Options) *cobra.Command {
	d := devCommand{options: options}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run an app for development: one process, one replica",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return d.run(command) },
	}
	d.register(command)
	defaultAppDirectory := "."
	if options.GoApp != nil {
		defaultAppDirectory = ""
	}
	command.Flags().StringVar(&d.appDirectory, "app", defaultAppDirectory, "directory with schema.ts and the function modules")
	command.Flags().StringVar(&d.dataDirectory, "data-dir", "", "directory of the data and the generated secrets (default: .readset in --app)")
	return command
}

func (d *devCommand) run(command *cobra.Command) (err error) {
	config, err := d.prepareConfig(command)
	if err != nil {
		return err
	}
	storage, err := localcluster.StartInProcess(command.Context(), localcluster.InProcessOptions{DataDirectory: d.dataDirectory, Logger: config.Logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.Stop()) }()
	store, err := storage.NewClient(config.Registry)
	if err != nil {
		return err
	}
	defer store.Close()
	// In development, going back to earlier Go code is an ordinary edit.
	config.Store, config.IsRollbackAllowed = store, true
	running, err := server.New(command.Context(), config)
	if err != nil {
		return err
	}
	defer publishLocalServer(command, localServer{
		URL: running.GetURL(), AdminTokenFile: d.adminTokenFile, StorageAddresses: storage.GetStorageAddresses(),
	})()
	tasks, ctx := errgroup.WithContext(command.Context())
	tasks.Go(func() error { return running.Run(ctx) })
	tasks.Go(func() error { return d.serveApp(ctx, command, running) })
	return tasks.Wait()
}

// prepareConfig creates the secrets that were not given.
func (d *devCommand) prepareConfig(command *cobra.Command) (config server.Config, err error) {
	if _, err := os.Stat(cmp.Or(d.appDirectory, ".")); err != nil {
		return config, fmt.Errorf("--app: %w", err)
	}
	d.dataDirectory = cmp.Or(d.dataDirectory, filepath.Join(d.appDirectory, ".readset"))
	if config, err = d.loadConfig(command, d.options); err != nil {
		return config, err
	}
	if config.Auth.AdminToken == "" {
		d.adminTokenFile = filepath.Join(d.dataDirectory, localcluster.AdminTokenFile)
		config.Auth.AdminToken, err = auth.LoadOrCreateSecret(d.adminTokenFile)
	}
	if err == nil && !config.Auth.HasIdentityProvider() {
		config.Auth.JWTSecret, err = auth.LoadOrCreateSecret(filepath.Join(d.dataDirectory, localcluster.JWTSecretFile))
	}
	return config, err
}

// serveApp deploys the app, and tells the user where it runs.
func (d *devCommand) serveApp(ctx context.Context, command *cobra.Command, running *server.Server) error {
	if d.appDirectory != "" {
		if err := d.deployApp(ctx, command, running); err != nil && ctx.Err() == nil {
			return err
		}
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Serving %s\n", running.GetURL())
	return err
}

func (d *devCommand) deployApp(ctx context.Context, command *cobra.Command, running *server.Server) error {
	bundle, err := typescript.Build(d.appDirectory)
	if err != nil {
		return err
	}
	return running.Deploy(ctx, bundle, func(message string) { fmt.Fprintln(command.OutOrStdout(), message) })
}
