package cli

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/dashboard"
	"github.com/readset/readset/internal/tools/localcluster"
)

func newClusterUpCommand(options Options) *cobra.Command {
	command := &cobra.Command{
		Use:   "up [-- SERVER FLAGS]",
		Short: "Run a cluster on this machine, one process per node",
		Long: "Run a cluster on this machine, one process per node, until SIGINT or SIGTERM.\n\n" +
			"The data directory keeps the nodes' stores, ports and logs, so the same command starts the same\n" +
			"cluster again. Its cluster.json lists the nodes. A killed node is not restarted; its command does that.",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(command, arguments)
		},
	}
	var cluster localcluster.Options
	flags := command.Flags()
	appDirectory := flags.String("app", "", "directory of a TypeScript app to deploy")
	flags.StringVar(&cluster.DataDirectory, "data-dir", "readset-cluster", "directory of the cluster's data and logs")
	flags.IntVar(&cluster.StorageNodeCount, "storage-nodes", 0, "number of storage nodes (default: as before, or 3)")
	flags.IntVar(&cluster.ServerCount, "subscription-servers", 2, "number of subscription servers")
	flags.BoolVar(&cluster.HasNodeTLS, "node-tls", false, "use mutual TLS between the nodes")
	var memory memoryFlags
	flags.Var(&memory.total, "memory", "memory of all nodes together (default: 80% of the machine's or container's)")
	var deployOptions catalog.DeployOptions
	registerAllowBreaking(command, &deployOptions.AllowsBreakingChanges)
	if options.GoApp != nil {
		registerAllowUnreadableRows(command, &deployOptions.AllowsUnreadableRows)
		cluster.DeployGoApp = func(ctx context.Context, started *localcluster.Cluster) error {
			version, err := options.GoApp.GetFullVersion()
			if err != nil {
				return err
			}
			return deployGoVersion(ctx, version, getFirstServer(started), deployOptions, command.ErrOrStderr())
		}
	}
	command.RunE = func(_ *cobra.Command, serverArguments []string) error {
		if flags.Changed("storage-nodes") && cluster.StorageNodeCount < 1 {
			return fmt.Errorf("--storage-nodes must be at least 1, got %d", cluster.StorageNodeCount)
		}
		if err := memory.resolveTotal(); err != nil {
			return err
		}
		cluster.DivideMemory, cluster.StorageArguments = memory.divideTotal, []string{"--follow-clock-steps"}
		cluster.ServerArguments, cluster.Logger = serverArguments, GetLogger(command)
		cluster.AdminToken, cluster.JWTSecret = os.Getenv(adminTokenVariable), os.Getenv(jwtSecretVariable)
		if *appDirectory != "" {
			if _, err := os.ReadDir(*appDirectory); err != nil {
				return fmt.Errorf("--app: %w", err)
			}
			if cluster.ServerCount < 1 {
				return fmt.Errorf("--app needs at least one subscription server, got %d", cluster.ServerCount)
			}
			cluster.Deploy = func(ctx context.Context, started *localcluster.Cluster) error {
				return deployApp(ctx, *appDirectory, getFirstServer(started), deployOptions, command.ErrOrStderr())
			}
		}
		return runLocalCluster(command, cluster)
	}
	return command
}

func getFirstServer(cluster *localcluster.Cluster) *serverTarget {
	return &serverTarget{url: cluster.GetURLs()[0], token: cluster.AdminToken, retryTimeout: defaultRetryTimeout}
}

func runLocalCluster(command *cobra.Command, options localcluster.Options) error {
	cluster, err := localcluster.Start(command.Context(), options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if urls := cluster.GetURLs(); len(urls) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "Dashboard:     %s%s\n", urls[0], dashboard.Path)
	}
	fmt.Fprintf(command.OutOrStdout(), "Servers:       %s\nStorage nodes: %s\nNodes:         %s\nAdmin token:   %s\nPress Ctrl-C to stop.\n",
		strings.Join(cluster.GetURLs(), " "), strings.Join(cluster.GetStorageAddresses(), ","),
		cluster.GetPath(localcluster.ManifestFile), cluster.GetPath(localcluster.AdminTokenFile))
	<-command.Context().Done()
	return nil
}
