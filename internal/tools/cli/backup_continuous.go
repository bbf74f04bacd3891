package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/tools/backup"
)

// continuousFlags are the flags of backup --continuous.
type continuousFlags struct {
	isSet       bool
	options     backup.ContinuousOptions
	httpAddress string
}

func (f *continuousFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isSet, "continuous", false, "keep running, and also write every commit, so that restore --at can restore any time")
	flags.DurationVar(&f.options.Retention, "retention", backup.DefaultRetention, "with --continuous: how far back a restore stays possible; older files are deleted")
	flags.DurationVar(&f.options.FullInterval, "full-interval", backup.DefaultFullInterval, "with --continuous: time between full backups")
	flags.DurationVar(&f.options.SegmentInterval, "segment-interval", backup.DefaultSegmentInterval, "with --continuous: time between files of the log")
	flags.StringVar(&f.httpAddress, "http-listen", "", "with --continuous: host:port for /metrics; beyond loopback it is HTTPS and needs --certs-dir")
}

// run returns when the command is interrupted.
func (f *continuousFlags) run(session *adminSession, location backup.Location, options backup.Options) error {
	if min(f.options.Retention, f.options.FullInterval, f.options.SegmentInterval) <= 0 {
		return errors.New("--retention, --full-interval and --segment-interval must be positive")
	}
	command, registry := session.command, newProcessRegistry()
	f.options.Options, f.options.Logger, f.options.Registerer = options, GetLogger(command), registry
	if f.httpAddress != "" {
		endpoint := metricsEndpoint{httpAddress: f.httpAddress, certsDirectory: command.Flag("certs-dir").Value.String()}
		server, err := endpoint.serveHTTP(command.Context(), registry, f.options.Logger)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	return backup.RunContinuous(command.Context(), session.Client, location, f.options)
}
