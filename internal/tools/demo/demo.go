// Package demo is `readset demo`: a local cluster that runs the dispatch example under simulated
// traffic, and a web server for the example's page.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/readset/readset/client"
	"github.com/readset/readset/examples/dispatch"
	"github.com/readset/readset/examples/market"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/dashboard"
	"github.com/readset/readset/internal/tools/cli"
	"github.com/readset/readset/internal/tools/localcluster"
)

const (
	storageNodeCount = 3
	serverCount      = 2
)

type options struct {
	listenAddress, dataDirectory string
	hasTraffic                   bool
}

// NewCommand returns the demo command.
func NewCommand() *cobra.Command {
	var options options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a local cluster with the dispatch app, simulated traffic and a live board",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := runDemo(command.Context(), options, command.OutOrStdout(), cli.GetLogger(command))
			if command.Context().Err() != nil {
				return nil // a signal is the normal end, also during the start
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:0", "loopback host:port of the page; port 0 picks a free one")
	flags.StringVar(&options.dataDirectory, "data-dir", "", "new or empty directory for data and logs (default: a temporary one, deleted at exit)")
	flags.BoolVar(&options.hasTraffic, "traffic", true, "simulate other drivers and dispatchers")
	return command
}

func runDemo(ctx context.Context, options options, output io.Writer, logger *slog.Logger) error {
	if host, _, err := net.SplitHostPort(options.listenAddress); err != nil || !auth.IsLoopbackHost(host) {
		return fmt.Errorf("--listen %q must be a loopback host:port, since the demo's servers listen only there", options.listenAddress)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.listenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()

	if options.dataDirectory == "" {
		if options.dataDirectory, err = os.MkdirTemp("", "readset-demo-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.dataDirectory)
	}
	if entries, err := os.ReadDir(options.dataDirectory); len(entries) > 0 {
		return fmt.Errorf("--data-dir %s is not empty; the demo always starts with new data", options.dataDirectory)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	logger.Info("starting a cluster", "storage_nodes", storageNodeCount, "subscription_servers", serverCount)
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		DataDirectory: options.dataDirectory, StorageNodeCount: storageNodeCount, ServerCount: serverCount,
		ServerArguments: []string{"--drain-duration", "1s"},
		Deploy:          deployApp, Logger: logger,
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()

	admin, err := client.New(client.Options{
		URLs:     cluster.GetURLs(),
		GetToken: func(context.Context) (string, error) { return cluster.AdminToken, nil },
	})
	if err != nil {
		return err
	}
	defer admin.Close()
	logger.Info("loading the dispatch data")
	if err := seedData(ctx, admin); err != nil {
		return err
	}
	if options.hasTraffic {
		if err := subscribeToDepots(admin); err != nil {
			return err
		}
		go simulateTraffic(ctx, admin, logger, generateCalls)
		go simulateTraffic(ctx, admin, logger, generateMarketCalls)
	}
	if err := printInstructions(output, "http://"+listener.Addr().String(), cluster); err != nil {
		return err
	}
	return servePage(ctx, listener, cluster.GetURLs())
}

// deployApp deploys the TypeScript version of the dispatch app, and the market, as a user would.
func deployApp(ctx context.Context, cluster *localcluster.Cluster) error {
	appDirectory := cluster.GetPath("app")
	if err := dispatch.WriteTypeScriptApp(appDirectory, market.GetTypeScriptSources()); err != nil {
		return err
	}
	server := cluster.Servers[0]
	deploy := exec.CommandContext(ctx, server.Command[0], "deploy", "--app", appDirectory, "--url", server.URL,
		"--admin-token-file", cluster.GetPath(localcluster.AdminTokenFile))
	if output, err := deploy.CombinedOutput(); err != nil {
		return fmt.Errorf("deploy the dispatch app: %w: %s", err, output)
	}
	return nil
}

func printInstructions(output io.Writer, pageURL string, cluster *localcluster.Cluster) error {
	_, err := fmt.Fprintf(output, `
The dispatch board is live at %s
A filtered board, totals, a map and search are at %s/market/

Open it in two tabs: the page links to a tab on the other server. Then claim a load, or try:
  %s watch loads:loadBoard '{"depot":%q}' --url %s
  kill -9 %d    # server 1: its tabs resume on server 2
  kill -9 %d    # one of %d storage nodes: the boards stay live

The dashboard is at %s, and its admin token is in %s.
Data, logs and the app's source are in %s. Press Ctrl-C to stop.
`, pageURL, pageURL, os.Args[0], district.GetDepotID(0), cluster.Servers[1].URL, cluster.Servers[0].PID, cluster.StorageNodes[0].PID,
		storageNodeCount, cluster.Servers[1].URL+dashboard.Path, cluster.GetPath(localcluster.AdminTokenFile), cluster.GetPath(""))
	return err
}
