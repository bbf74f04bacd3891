package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/certs"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/tools/localcluster"
)

const defaultStorageAddress = "127.0.0.1:7400"

// storageFlags say how to reach the storage nodes.
type storageFlags struct {
	joinAddresses  []string
	certsDirectory string
	sourceIP       net.IP
}

func (f *storageFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.joinAddresses, "join", nil, "host:port of some storage nodes, separated by commas")
	flags.StringVar(&f.certsDirectory, "certs-dir", "", "directory of \"readset certs create\"; turns on mutual TLS with storage nodes")
	flags.IPVar(&f.sourceIP, "source-ip", nil, "local address of connections to storage nodes (default: chosen by the system)")
}

// getTransportOptions also validates --join. registerer may be nil.
func (f *storageFlags) getTransportOptions(registerer prometheus.Registerer) (options transport.Options, err error) {
	for _, address := range f.joinAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return options, fmt.Errorf("--join takes host:port addresses: %w", err)
		}
	}
	options.SourceIP = f.sourceIP
	if f.certsDirectory == "" {
		return options, nil
	}
	if options.TLS, err = certs.LoadNodeConfig(f.certsDirectory); err != nil {
		return options, fmt.Errorf("--certs-dir: %w", err)
	}
	promauto.With(registerer).NewGauge(prometheus.GaugeOpts{
		Name: "readset_node_certificate_expiry_timestamp_seconds", Help: "When the node certificate of this process expires.",
	}).Set(float64(options.TLS.Certificates[0].Leaf.NotAfter.Unix()))
	return options, nil
}

// connect returns a client, which the caller closes. It does not wait for a node to answer.
// registerer and onRollback may be nil.
func (f *storageFlags) connect(command *cobra.Command, registerer prometheus.Registerer, onRollback func(error)) (*kvclient.Client, error) {
	network, err := f.getTransportOptions(registerer)
	if err != nil {
		return nil, err
	}
	seeds := f.joinAddresses
	if len(seeds) == 0 {
		seeds = []string{defaultStorageAddress}
	}
	return kvclient.Dial(kvclient.Options{Seeds: seeds, Logger: GetLogger(command), Registerer: registerer, OnRollback: onRollback}, network)
}

// chooseCluster lets an argument among --join, --data-dir and --url override the variables of the others.
func (f *storageFlags) chooseCluster(command *cobra.Command, dataDirectory, serverURL string) error {
	names := slices.DeleteFunc([]string{"join", "data-dir", "url"}, func(name string) bool { return !isArgument(command, name) })
	if len(names) > 1 {
		return fmt.Errorf("--%s and --%s each name a cluster; pass only one", names[0], names[1])
	}
	if len(names) == 1 && names[0] != "join" {
		if f.joinAddresses = nil; !isArgument(command, "certs-dir") {
			f.certsDirectory = "" // the variable goes with that of --join
		}
		if names[0] == "url" {
			dataDirectory = ""
		}
	}
	return f.findLocalCluster(dataDirectory, serverURL)
}

// findLocalCluster fills in an absent --join, if a cluster on this machine matches.
func (f *storageFlags) findLocalCluster(dataDirectory, serverURL string) (err error) {
	var found localServer
	switch {
	case len(f.joinAddresses) > 0:
		return nil
	case dataDirectory != "":
		if found.StorageAddresses, found.CertsDirectory, err = localcluster.ReadAddresses(dataDirectory); err != nil {
			return fmt.Errorf("--data-dir holds no local cluster; pass --join: %w", err)
		}
	case serverURL != "" || len(listLocalServers()) > 0:
		if found, err = findLocalServer(strings.TrimSuffix(serverURL, "/")); err != nil {
			return err
		}
		if found.AdminTokenFile == "" {
			return fmt.Errorf("--url %s is not a server on this machine; pass storage addresses as --join", serverURL)
		}
	}
	f.joinAddresses, f.certsDirectory = found.StorageAddresses, cmp.Or(f.certsDirectory, found.CertsDirectory)
	return nil
}

// newClusterAnnotation marks a command that must not default to the cluster running on this machine.
const newClusterAnnotation = "new-cluster"

// adminSession is what a command that administers storage works with.
type adminSession struct {
	*kvclient.Client
	command *cobra.Command
	timeout time.Duration
	// deadline is timeout after the start of the command.
	deadline time.Time
}

// getRemainingTimeout returns the timeout for the next step of the command.
func (s *adminSession) getRemainingTimeout() time.Duration {
	return max(0, time.Until(s.deadline).Round(10*time.Millisecond))
}

// makeAdminCommand gives command the flags that reach storage nodes, and makes it call run.
func makeAdminCommand(command *cobra.Command, defaultTimeout time.Duration, run func(*adminSession, []string) error) *cobra.Command {
	var flags storageFlags
	session := adminSession{command: command}
	flags.register(command)
	command.Flags().DurationVar(&session.timeout, "timeout", defaultTimeout, "how long to wait for the cluster")
	var dataDirectory, serverURL string
	if _, isNewCluster := command.Annotations[newClusterAnnotation]; !isNewCluster {
		command.Flag("join").Usage += " (default: those of the cluster running on this machine)"
		command.Flags().StringVar(&dataDirectory, "data-dir", "", "instead of --join: the data directory of \"cluster up\" or \"dev\"")
		command.Flags().StringVar(&serverURL, "url", "", "instead of --join: the URL of a server on this machine")
		command.PreRunE = func(*cobra.Command, []string) error { return flags.chooseCluster(command, dataDirectory, serverURL) }
	}
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if session.Client, err = flags.connect(command, nil, nil); err != nil {
			return err
		}
		defer session.Close()
		session.deadline = time.Now().Add(session.timeout)
		defer context.AfterFunc(command.Context(), session.Close)()
		if err = run(&session, arguments); err != nil && command.Context().Err() != nil {
			return context.Cause(command.Context())
		}
		return err
	}
	return command
}

// GetFreshStamp is that of the client, but ends at the command's deadline.
func (s *adminSession) GetFreshStamp(timeout time.Duration) (kv.Stamp, error) {
	return s.Client.GetFreshStamp(min(timeout, s.getRemainingTimeout()))
}

// Read is that of the client, but ends at the command's deadline.
func (s *adminSession) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	return s.Client.Read(at, ranges, min(timeout, s.getRemainingTimeout()))
}

// printLine writes to standard output.
func (s *adminSession) printLine(format string, arguments ...any) {
	fmt.Fprintf(s.command.OutOrStdout(), format+"\n", arguments...)
}
