package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server"
	"github.com/readset/readset/internal/server/auth"
	"github.com/readset/readset/internal/server/dashboard"
	"github.com/readset/readset/internal/server/runlog"
	"github.com/readset/readset/internal/server/scheduler"
	"github.com/readset/readset/internal/server/typescript"
)

// serverFlags configure a subscription server.
type serverFlags struct {
	config                        server.Config
	adminTokenFile, jwtSecretFile string
	certificateFile, keyFile      string
	memory                        memoryFlags
}

func (f *serverFlags) register(command *cobra.Command) {
	flags, config := command.Flags(), &f.config
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:7411", "host:port for clients")
	flags.StringSliceVar(&config.AllowedOrigins, "allowed-origins", nil, "origins of web pages that may call the server, besides its own and loopback")
	flags.StringSliceVar(&config.TrustedProxies, "trusted-proxies", nil, "addresses or networks of the proxies whose X-Forwarded-For names the client")
	flags.StringVar(&f.adminTokenFile, "admin-token-file", "", "file with the admin token (or set "+adminTokenVariable+")")
	flags.StringVar(&f.jwtSecretFile, "jwt-secret-file", "", "file with the shared secret of HS256 tokens (or set "+jwtSecretVariable+")")
	flags.StringVar(&config.Auth.Issuer, "jwt-issuer", "", "required iss claim; without a secret or --jwks-url, an OpenID Connect provider")
	flags.StringVar(&config.Auth.Audience, "jwt-audience", "", "required aud claim, or a comma-separated list of alternatives")
	flags.StringVar(&config.Auth.JWKSURL, "jwks-url", "", "URL of the identity provider's public keys")
	flags.BoolVar(&config.Auth.IsIdentityRequired, "require-identity", false, "refuse anonymous callers")
	flags.StringVar(&f.certificateFile, "tls-cert-file", "", "PEM certificate chain; turns on TLS for clients")
	flags.StringVar(&f.keyFile, "tls-key-file", "", "PEM private key of --tls-cert-file")
	flags.DurationVar(&config.HeartbeatInterval, "heartbeat-interval", protocol.GetHeartbeatInterval(protocol.DefaultMaxStaleness),
		"longest silence toward a client that sends no maxStalenessMs, such as a plain event stream")
	config.InitialPatchCheckCount = scheduler.DefaultInitialPatchCheckCount
	flags.Uint64Var(&config.PatchCheckInterval, "patch-check-interval", scheduler.DefaultPatchCheckInterval,
		"compare one in this many patched results of each function with a full run; 1 compares all")
	flags.DurationVar(&config.SlowRunThreshold, "slow-run-threshold", runlog.DefaultSlowThreshold, "log each run of a query or mutation that takes this long, and of an action that takes ten times as long")
	f.memory.register(command, "memory for cached rows (default: an eighth of --memory)")
	flags.Var(&f.memory.clients, "client-memory", "memory for the requests, results and buffers of clients (default: a third of --memory without the cache)")
}

// loadConfig reads the files that the flags name, and applies the memory budget to the process. The caller sets Store.
func (f *serverFlags) loadConfig(command *cobra.Command, options Options) (config server.Config, err error) {
	config = f.config
	config.GoApp, config.Logger, config.Registry = options.GoApp, GetLogger(command), newProcessRegistry()
	if minInterval := protocol.GetHeartbeatInterval(protocol.MinMaxStaleness); config.HeartbeatInterval < minInterval {
		return config, fmt.Errorf("--heartbeat-interval must be at least %v, got %v", minInterval, config.HeartbeatInterval)
	}
	if err := f.memory.resolveForServer(); err != nil {
		return config, err
	}
	config.CacheBytes, config.ClientMemoryBytes, config.RunMemoryBytes = int(f.memory.cache), int(f.memory.clients), int(f.memory.runs)
	config.ActionMemoryBytes = int(f.memory.runs)
	if config.Auth.AdminToken, err = readSecret(f.adminTokenFile, adminTokenVariable); err != nil {
		return config, fmt.Errorf("--admin-token-file: %w", err)
	}
	if config.Auth.JWTSecret, err = readSecret(f.jwtSecretFile, jwtSecretVariable); err != nil {
		return config, fmt.Errorf("--jwt-secret-file: %w", err)
	}
	if (f.certificateFile == "") != (f.keyFile == "") {
		return config, errors.New("--tls-cert-file and --tls-key-file must be set together")
	}
	if f.certificateFile != "" {
		certificate, err := auth.LoadCertificate(f.certificateFile, f.keyFile, config.Logger)
		if err != nil {
			return config, err
		}
		config.TLSConfig = &tls.Config{GetCertificate: certificate.GetCurrent}
	}
	f.memory.tuneProcess(0, config.Registry)
	typescript.SetHeapBudget(int64(f.memory.runs))
	return config, nil
}

// newProcessRegistry returns a registry with the metrics of the process and the Go runtime.
func newProcessRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// publishLocalServer lets the user's other commands find a server on loopback, until remove is called.
func publishLocalServer(command *cobra.Command, record localServer) (remove func()) {
	parsed, err := url.Parse(record.URL)
	if err == nil && auth.IsLoopbackHost(parsed.Hostname()) && record.AdminTokenFile != "" {
		if remove, err = recordLocalServer(record); err == nil {
			return remove
		}
		GetLogger(command).Debug("other commands will need --url to find this server", "error", err)
	}
	return func() {}
}

func newServerCommand(options Options) *cobra.Command {
	var flags serverFlags
	var storage storageFlags
	command := &cobra.Command{
		Use:   "server",
		Short: "Run a subscription server",
		Long: "Run a subscription server, which serves clients and runs functions. It keeps no durable state.\n" +
			"On SIGTERM it fails /readyz for --drain-delay, moves its clients to other servers gradually, then exits.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.loadConfig(command, options)
			if err != nil {
				return err
			}
			// After a rollback the process exits without a drain, since it can answer no client.
			results := make(chan error, 2)
			store, err := storage.connect(command, config.Registry, func(err error) { results <- err })
			if err != nil {
				return err
			}
			defer store.Close()
			config.Store = store
			running, err := server.New(command.Context(), config)
			if err != nil {
				return err
			}
			defer publishLocalServer(command, localServer{
				URL: running.GetURL(), AdminTokenFile: flags.adminTokenFile,
				StorageAddresses: storage.joinAddresses, CertsDirectory: storage.certsDirectory,
			})()
			config.Logger.Info("serving clients", "url", running.GetURL())
			go func() { results <- running.Run(command.Context()) }()
			return <-results
		},
	}
	flags.register(command)
	storage.register(command)
	command.Flags().StringVar(&flags.config.AdvertisedURL, "advertise-url", "", "base URL at which clients reach this very server; lets them discover it, and bounds its share of connections")
	command.Flags().DurationVar(&flags.config.DrainDelay, "drain-delay", 10*time.Second, "time at shutdown in which /readyz fails but clients are still accepted, for a load balancer to notice")
	command.Flags().DurationVar(&flags.config.DrainDuration, "drain-duration", 10*time.Second, "longest time over which clients are moved to other servers at shutdown")
	return command
}

// describeDashboard tells the user how to open the dashboard, without printing the token.
func describeDashboard(serverURL, adminTokenFile string) string {
	return fmt.Sprintf("Dashboard: %s%s (sign in with the token in %s)", serverURL, dashboard.Path, cmp.Or(adminTokenFile, adminTokenVariable))
}
