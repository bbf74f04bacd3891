package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/typescript"
	"github.com/readset/readset/internal/tools/localcluster"
)

// devCommand holds the flags of "readset dev".
type devCommand struct {
	serverFlags
	options                     Options
	appDirectory, dataDirectory string
	deployOptions               catalog.DeployOptions

	serverStarted, appDeployed chan struct{} // closed at these steps of the start
}

func newDevCommand(options Options) *cobra.Command {
	// In development, a breaking change is an ordinary edit, unless it removes rows.
	d := devCommand{options: options, deployOptions: catalog.DeployOptions{AllowsBreakingChanges: true}}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run an app for development: one process, one replica",
		Long: "Run an app for development: one process, one replica.\n\n" +
			"A saved TypeScript file is deployed at once. The files in the app's public directory are served as a web site.",
		Args: cobra.NoArgs,
	}
	allowsRemoval := command.Flags().Bool("allow-breaking", false, "also deploy a lifetime that removes existing rows")
	command.RunE = func(command *cobra.Command, _ []string) error {
		d.deployOptions.KeepsRows = !*allowsRemoval
		return d.run(command)
	}
	d.register(command)
	defaultAppDirectory := "."
	if options.GoApp != nil {
		defaultAppDirectory = ""
		registerAllowUnreadableRows(command, &d.deployOptions.AllowsUnreadableRows)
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
	storageOptions := localcluster.InProcessOptions{DataDirectory: d.dataDirectory, Logger: config.Logger}
	storageOptions.Tuning.FollowsClockSteps = true
	storage, err := localcluster.StartInProcess(command.Context(), storageOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, storage.Stop()) }()
	store, err := storage.NewClient(config.Registry)
	if err != nil {
		return err
	}
	defer store.Close()
	config.Store = store
	d.serverStarted, d.appDeployed = make(chan struct{}), make(chan struct{})
	config.PrepareApp = func(ctx context.Context) {
		close(d.serverStarted)
		select {
		case <-d.appDeployed:
		case <-ctx.Done():
		}
	}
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
	if command.Flag("log-format").Value.String() == "text" {
		config.Logger = slog.New(stackPrinter{config.Logger.Handler(), command.ErrOrStderr()})
	}
	config.PublicFiles = os.DirFS(filepath.Join(d.appDirectory, typescript.PublicDirectory))
	if config.Auth.AdminToken == "" {
		d.adminTokenFile = filepath.Join(d.dataDirectory, localcluster.AdminTokenFile)
		config.Auth.AdminToken, err = auth.LoadOrCreateSecret(d.adminTokenFile)
	}
	if err == nil && !config.Auth.HasIdentityProvider() {
		config.Auth.JWTSecret, err = auth.LoadOrCreateSecret(filepath.Join(d.dataDirectory, localcluster.JWTSecretFile))
	}
	return config, err
}

// serveApp deploys the app, tells the user where it runs, and deploys it again after each edit.
func (d *devCommand) serveApp(ctx context.Context, command *cobra.Command, running *server.Server) error {
	report := func(message string) { fmt.Fprintln(command.OutOrStdout(), message) }
	startServing := func() {
		if close(d.appDeployed); running.WaitUntilReady(ctx) == nil {
			report(fmt.Sprintf("Serving %s\n%s", running.GetURL(), describeDashboard(running.GetURL(), d.adminTokenFile)))
		}
	}
	select {
	case <-d.serverStarted:
	case <-ctx.Done():
		return nil // the server has stopped, and reports why
	}
	if d.options.GoApp != nil {
		version, err := d.options.GoApp.GetFullVersion()
		if err == nil {
			err = running.DeployGoVersion(ctx, version, d.deployOptions, report)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	if d.appDirectory == "" {
		startServing()
		return nil
	}
	isServing := false
	for bundle, err := range typescript.Watch(ctx, d.appDirectory) {
		if err == nil {
			err = running.Deploy(ctx, bundle, d.deployOptions, report)
		}
		switch {
		case ctx.Err() != nil:
		case err != nil && !isServing:
			return err
		case err != nil:
			fmt.Fprintf(command.ErrOrStderr(), "%v\nThe edit was not deployed; the previous version is still serving.\n", err)
		case !isServing:
			isServing = true
			startServing()
		}
	}
	return nil
}
