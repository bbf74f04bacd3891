package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/server/auth"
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
		server, err := s.serveHTTP(ctx, prometheus.Gatherers{node, registry}, logger)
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

func (s *storageCommand) serveHTTP(ctx context.Context, metrics prometheus.Gatherer, logger *slog.Logger) (*http.Server, error) {
	adminToken, err := readSecret(s.adminTokenFile, adminTokenVariable)
	if err != nil {
		return nil, fmt.Errorf("--admin-token-file: %w", err)
	}
	authenticator, err := auth.New(ctx, auth.Config{AdminToken: adminToken}, logger)
	if err != nil {
		return nil, err
	}
	listener, isLoopback, err := s.listenForHTTP()
	if err != nil {
		return nil, err
	}
	originPolicy, err := auth.NewOriginPolicy(nil, isLoopback)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	profiles := http.NewServeMux()
	profiles.HandleFunc("/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	routes.Handle("GET /debug/pprof/", guardHandler(authenticator.CheckAdmin, http.StatusUnauthorized, profiles))
	server := &http.Server{
		Handler:           guardHandler(originPolicy.Check, http.StatusForbidden, routes),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("the HTTP listener failed", "error", err)
		}
	}()
	return server, nil
}

// listenForHTTP uses TLS beyond loopback, where the admin token would otherwise travel in the clear.
func (s *storageCommand) listenForHTTP() (listener net.Listener, isLoopback bool, err error) {
	address, err := net.ResolveTCPAddr("tcp", s.httpAddress)
	switch {
	case err != nil:
		return nil, false, fmt.Errorf("--http-listen: %w", err)
	case address.IP.IsLoopback():
		listener, err = net.Listen("tcp", address.String())
		return listener, true, err
	case s.certsDirectory == "":
		return nil, false, fmt.Errorf("refusing --http-listen %s, beyond loopback, without --certs-dir", s.httpAddress)
	}
	config, err := certs.LoadHTTPSConfig(s.certsDirectory)
	if err != nil {
		return nil, false, err
	}
	listener, err = tls.Listen("tcp", address.String(), config)
	return listener, false, err
}

// guardHandler answers with status if check fails.
func guardHandler(check func(*http.Request) error, status int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			http.Error(writer, err.Error(), status)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
