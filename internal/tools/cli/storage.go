package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/storage/daemon"
	"github.com/readset/readset/internal/storage/placement"
)

// storageCommand holds the flags of "readset storage".
type storageCommand struct {
	storageFlags
	node           daemon.Options
	advertised     string
	memory         memoryFlags
	regionSize     byteSize
	snapshotRate   byteSize
	httpAddress    string
	adminTokenFile string
}

func newStorageCommand() *cobra.Command {
	var s storageCommand
	command := &cobra.Command{
		Use:   "storage",
		Short: "Run a storage node",
		Long: "Run a storage node.\n\n" +
			"A node with an empty data directory joins the cluster of the nodes in --join, or waits for\n" +
			"\"readset cluster init\". It never creates a cluster by itself.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return s.run(command.Context(), GetLogger(command)) },
	}
	s.register(command)
	flags := command.Flags()
	flags.StringVar(&s.node.DataDirectory, "data-dir", "readset-storage", "directory of the node's store")
	flags.StringVar(&s.node.ListenAddress, "listen", defaultStorageAddress, "host:port for other nodes; beyond loopback it needs --certs-dir")
	flags.StringVar(&s.advertised, "advertise", "", "host:port at which other nodes reach this one (default: --listen)")
	flags.StringVar(&s.node.Zone, "zone", "", "failure domain; the replicas of a region go to different zones")
	s.memory.register(command, "size of the block cache (default: 256 MiB, or a quarter of a smaller --memory)")
	flags.Var(&s.regionSize, "max-region-size", "size above which a region splits even if placement does not need that (default 128 GiB)")
	flags.Var(&s.snapshotRate, "snapshot-rate", "bytes per second of the snapshots that repair and balance replicas (default 32 MiB)")
	flags.DurationVar(&s.node.Tuning.VersionRetention, "version-retention", 0, "how long overwritten versions stay readable (default 5m)")
	flags.DurationVar(&s.node.Tuning.Placement.RepairDelay, "repair-delay", placement.DefaultRepairDelay, "how long a node may be silent before its replicas are rebuilt elsewhere")
	flags.DurationVar(&s.node.Tuning.Placement.MergeDelay, "merge-delay", placement.DefaultMergeDelay, "how long after its last split a small and idle region may merge with a neighbor")
	flags.DurationVar(&s.node.Tuning.RequestRetention, "request-retention", 0, "how long after its creation a request can be retried (default 24h)")
	flags.BoolVar(&s.node.Tuning.FollowsClockSteps, "follow-clock-steps", false, "needs no confirmation of a step of the clocks, as on a laptop; a wrong clock then removes rows for good")
	flags.DurationVar(&s.node.DrainTimeout, "drain-timeout", 3*time.Second, "how long to spend handing over leaderships at SIGTERM")
	flags.IntVar(&s.node.Tuning.OracleRelayCount, "oracle-relays", 0, "storage nodes that relay requests to the timestamp oracle, or -1 for none (default: the square root of the number of nodes, from 100 nodes on)")
	flags.Uint32Var((*uint32)(&s.node.MaxClusterVersion), "max-cluster-version", uint32(clusterversion.Latest), "keeps the cluster version from rising above this, so that an upgrade can still be rolled back")
	flags.StringVar(&s.httpAddress, "http-listen", "", "host:port for /metrics, /healthz and /debug/pprof; beyond loopback it is HTTPS and needs --certs-dir")
	flags.StringVar(&s.adminTokenFile, "admin-token-file", "", "file with the admin token, which /debug/pprof needs (default: READSET_ADMIN_TOKEN)")
	return command
}

func (s *storageCommand) run(ctx context.Context, logger *slog.Logger) (err error) {
	if err := s.memory.resolveForStorage(); err != nil {
		return err
	}
	tuning := &s.node.Tuning
	tuning.MaxRegionBytes, tuning.SnapshotBytesPerSecond = uint64(s.regionSize), int(s.snapshotRate)
	tuning.FitToMemory(int(s.memory.total - s.memory.cache))
	if tuning.VersionRetention < 0 || tuning.RequestRetention < 0 || tuning.Placement.RepairDelay < 0 || tuning.Placement.MergeDelay < 0 {
		return errors.New("--version-retention, --request-retention, --repair-delay and --merge-delay must not be negative")
	}
	if version := s.node.MaxClusterVersion; version < clusterversion.Initial || version > clusterversion.Latest {
		return fmt.Errorf("--max-cluster-version is %d; this binary supports versions %d to %d", version, clusterversion.Initial, clusterversion.Latest)
	}
	registry := newProcessRegistry()
	s.memory.tuneProcess(s.memory.cache, registry)
	if s.node.Network, err = s.getTransportOptions(registry); err != nil {
		return err
	}
	s.node.Network.Address, s.node.JoinAddresses = s.advertised, s.joinAddresses
	s.node.BlockCacheBytes, s.node.Logger = int64(s.memory.cache), logger
	node, err := daemon.Start(s.node)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Stop()) }()
	if s.httpAddress != "" {
		server, err := (&metricsEndpoint{s.httpAddress, s.certsDirectory, s.adminTokenFile}).serveHTTP(ctx, prometheus.Gatherers{node, registry}, logger)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	logger.Info("storage node is listening", "address", s.node.ListenAddress, "data_directory", s.node.DataDirectory)
	select {
	case <-ctx.Done():
	case <-node.Done():
	}
	return nil
}
