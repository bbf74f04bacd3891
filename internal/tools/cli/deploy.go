package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/readset/readset/internal/protocol"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/typescript"
)

func newDeployCommand() *cobra.Command {
	var flags targetFlags
	var appDirectory, goVersion string
	var options catalog.DeployOptions
	command := &cobra.Command{
		Use:   "deploy",
		Short: "Bundle, check and deploy an app's TypeScript functions and schema, or activate a Go version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			target, err := flags.resolve()
			if err != nil {
				return err
			}
			if command.Flags().Changed("go-version") {
				return deployGoVersion(command.Context(), goVersion, target, options, command.OutOrStdout())
			}
			return deployApp(command.Context(), appDirectory, target, options, command.OutOrStdout())
		},
	}
	flags.register(command)
	command.Flags().StringVar(&appDirectory, "app", ".", "directory with schema.ts and the function modules")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "show the changes and deploy nothing")
	registerAllowBreaking(command, &options.AllowsBreakingChanges)
	command.Flags().StringVar(&goVersion, "go-version", "", "deploy the Go app of the servers that wait with this version, instead of --app")
	command.MarkFlagsMutuallyExclusive("app", "go-version")
	registerAllowUnreadableRows(command, &options.AllowsUnreadableRows)
	return command
}

func newGoVersionCommand(app *catalog.GoApp) *cobra.Command {
	return &cobra.Command{
		Use:   "go-version",
		Short: "Print the version of this binary's Go app, for deploy --go-version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version, err := app.GetFullVersion()
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), version)
			}
			return err
		},
	}
}

func registerAllowUnreadableRows(command *cobra.Command, isAllowed *bool) {
	command.Flags().BoolVar(isAllowed, "allow-unreadable-rows", false,
		"keep rows that an early release of readset stored unchecked, and that the Go types cannot read; reads of such rows fail or miss them")
}

func registerAllowBreaking(command *cobra.Command, isAllowed *bool) {
	command.Flags().BoolVar(isAllowed, "allow-breaking", false,
		"allow the app to remove functions, recurring jobs, tables, fields and indexes, to add or shorten a lifetime, and to refuse calls that the current version accepts")
}

func fetchTimestamp(ctx context.Context, target *serverTarget, path string) (timestamp kv.Timestamp, err error) {
	body, err := target.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return 0, describeFailure(err)
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(&timestamp); err != nil {
		return 0, fmt.Errorf("read the start time of the deploy: %w", err)
	}
	return timestamp, nil
}

func fetchStartTime(ctx context.Context, target *serverTarget) (kv.Timestamp, error) {
	localStartTime := time.Now()
	knownTimestamp, err := fetchTimestamp(ctx, target, server.DeployTimestampPath+"?known=true")
	if err != nil {
		return 0, err
	}
	if time.Since(localStartTime) > catalog.IgnoredDelay { // it may be from after a later deploy
		knownTimestamp = 0
	}
	return catalog.EstimateStartTime(localStartTime, knownTimestamp, func() (kv.Timestamp, error) {
		return fetchTimestamp(ctx, target, server.DeployTimestampPath)
	})
}

// deployApp returns once the app in appDirectory is live, and writes its progress to output.
func deployApp(ctx context.Context, appDirectory string, target *serverTarget, options catalog.DeployOptions, output io.Writer) error {
	bundle, err := typescript.Build(appDirectory)
	if err != nil {
		return err
	}
	path := server.DeployPath
	if options.IsDryRun {
		path = server.DeployDryRunPath
	}
	err = sendDeploy(ctx, target, fmt.Sprintf("%s?allowBreaking=%t", path, options.AllowsBreakingChanges), bundle, output)
	if failure, isFailure := errors.AsType[*protocol.Error](err); isFailure && strings.Contains(failure.Message, "parse schema: ") && strings.Contains(failure.Message, "unknown object member name") {
		return fmt.Errorf("%w\nnothing was deployed: %s", err, earlierReleaseAdvice)
	}
	return err
}

// deployGoVersion is deployApp for the Go app of the waiting servers.
func deployGoVersion(ctx context.Context, version string, target *serverTarget, options catalog.DeployOptions, output io.Writer) error {
	path := fmt.Sprintf("%s?version=%s&allowBreaking=%t&dryRun=%t&allowUnreadableRows=%t",
		server.DeployGoPath, url.QueryEscape(version), options.AllowsBreakingChanges, options.IsDryRun, options.AllowsUnreadableRows)
	return sendDeploy(ctx, target, path, nil, output)
}

// sendDeploy adds the start time to path, which must have parameters.
func sendDeploy(ctx context.Context, target *serverTarget, path string, bundle []byte, output io.Writer) error {
	startTime, err := fetchStartTime(ctx, target)
	if err != nil {
		return err
	}
	body, err := target.sendRequest(ctx, http.MethodPost, fmt.Sprintf("%s&startTime=%d", path, startTime), bundle)
	if err != nil {
		return describeFailure(err)
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; {
		var event server.DeployEvent
		if err := decoder.Decode(&event); err != nil {
			return fmt.Errorf("the connection ended during the deploy, which may have finished; run it again: %w", err)
		}
		if event.Error != nil {
			return describeFailure(event.Error)
		}
		if event.IsDone {
			return nil
		}
		fmt.Fprintln(output, event.Message)
	}
}
