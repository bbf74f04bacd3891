package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/tools/backup"
)

const variablesKeyVariable = "READSET_VARIABLES_KEY"

const locationHelp = "LOCATION is a directory, or s3://BUCKET/PREFIX with --s3-endpoint. S3 credentials come from\n" +
	"AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from ~/.aws/credentials."

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup LOCATION", Short: "Copy the whole database, as of one timestamp, while it runs"}
	var continuous continuousFlags
	continuous.register(command)
	shouldResume := command.Flags().Bool("resume", false, "continue the interrupted backup at LOCATION, as of its own timestamp")
	command.MarkFlagsMutuallyExclusive("continuous", "resume")
	return makeBackupCommand(command, func(session *adminSession, location backup.Location, options backup.Options) error {
		if continuous.isSet {
			return continuous.run(session, location, options)
		}
		for _, name := range []string{"retention", "full-interval", "segment-interval"} {
			if isArgument(command, name) {
				return fmt.Errorf("--%s needs --continuous", name)
			}
		}
		options.ShouldResume = *shouldResume
		manifest, err := backup.Create(command.Context(), session.Client, location, options)
		if err == nil {
			session.printLine("Backed up %s to %v.", describeBackup(manifest), location)
			if names := manifest.ListOmittedVariables(options.VariablesKey); names != nil {
				session.printLine("The backup omits the values of these variables, since --variables-key-file is not set: %s", strings.Join(names, " "))
			}
		}
		return err
	})
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore LOCATION", Short: "Verify a backup, and write it to a new cluster on which no server has started"}
	command.Annotations = map[string]string{newClusterAnnotation: ""}
	isVerifyOnly := command.Flags().Bool("verify-only", false, "check the backup's checksums, and write nothing")
	allowsRepeatedRequests := command.Flags().Bool("allow-repeated-requests", false, "restore although the retry of a mutation from a client whose clock is ahead could run twice")
	timeText := command.Flags().String("at", "", "of a continuous backup, the time to restore: a timestamp, RFC 3339, or a duration such as -20m (default: the newest)")
	removalPause := command.Flags().Duration("removal-pause", backup.DefaultRemovalPause, "how long export --at can still read the restored state, with the rows that have expired since the backup")
	return makeBackupCommand(command, func(session *adminSession, location backup.Location, options backup.Options) error {
		if *removalPause <= 0 {
			return fmt.Errorf("--removal-pause must be positive, got %v", *removalPause)
		}
		if options.Time = *timeText; options.Time == "" && command.Flags().Changed("at") {
			return errors.New("--at is empty; omit it to restore the newest time")
		}
		if *isVerifyOnly {
			manifest, ranges, err := backup.Verify(command.Context(), location, options)
			if err == nil {
				session.printLine("The backup is intact: %s.", describeBackup(manifest))
			}
			for _, times := range ranges {
				session.printLine("The times from %s to %s can be restored.", kv.FormatTime(times.First), kv.FormatTime(times.Last))
			}
			return err
		}
		options.AllowsRepeatedRequests, options.RemovalPause = *allowsRepeatedRequests, *removalPause
		manifest, err := backup.Restore(command.Context(), session.Client, location, options)
		if err != nil {
			return err
		}
		session.printLine("Restored %s.", describeBackup(manifest))
		if names := manifest.ListOmittedVariables(options.VariablesKey); names != nil {
			session.printLine("Set these variables again with `readset env set`: %s", strings.Join(names, " "))
		}
		if manifest.HasLifetimes {
			session.printLine("Rows that have expired since then are hidden. For the next %v, `readset export --at %d` includes them.", *removalPause, manifest.Timestamp)
		}
		if catalog.HasUnfinishedDeploy(session.Client) {
			session.printLine("A deploy was in progress at that time. It is canceled; deploy again if you want it.")
		}
		if manifest.AreActionsPaused {
			session.printLine("Scheduled actions are paused. Unless this cluster is a copy for tests, start a server and run `readset job resume`.")
		} else {
			session.printLine("Cluster version %d cannot pause scheduled actions. They run as soon as a server starts.", session.GetClusterVersion())
		}
		return nil
	})
}

// makeBackupCommand gives command the argument and flags that backup and restore share.
func makeBackupCommand(command *cobra.Command, run func(*adminSession, backup.Location, backup.Options) error) *cobra.Command {
	command.Args, command.Long = cobra.ExactArgs(1), command.Short+".\n\n"+locationHelp
	var s3 backup.S3Options
	command.Flags().StringVar(&s3.Endpoint, "s3-endpoint", "", "URL of the S3-compatible service")
	command.Flags().StringVar(&s3.Region, "s3-region", "", "region of the bucket (default: asked of the service)")
	concurrency := command.Flags().Int("concurrency", 0, "key ranges in progress at once (default: by the number of storage nodes)")
	keyFile := command.Flags().String("variables-key-file", "", "file with the key that encrypts the values of variables (or set "+variablesKeyVariable+"); without it, they are left out")
	return makeAdminCommand(command, backup.DefaultTimeout, func(session *adminSession, arguments []string) error {
		if *concurrency < 0 || *concurrency > 256 || *concurrency == 0 && isArgument(command, "concurrency") {
			return fmt.Errorf("--concurrency must be from 1 to 256, got %d", *concurrency)
		}
		printing := rate.Sometimes{Interval: 2 * time.Second}
		s3.Timeout = session.timeout
		s3.OnRetry = func(err error) { printing.Do(func() { command.PrintErrln("retrying an S3 request:", err) }) }
		location, err := backup.ParseLocation(arguments[0], s3)
		if err != nil {
			return err
		}
		key, err := readSecret(*keyFile, variablesKeyVariable)
		if err != nil {
			return fmt.Errorf("--variables-key-file: %w", err)
		}
		printer := newProgressPrinter(command.ErrOrStderr())
		return run(session, location, backup.Options{VariablesKey: key, Concurrency: *concurrency, Timeout: session.timeout, OnProgress: func(progress backup.Progress) {
			printer.printProgress(progress.Phase, humanize.IBytes(uint64(progress.DataBytes)), progress.DoneFraction)
		}})
	})
}

func describeBackup(manifest *backup.Manifest) string {
	pairCount, dataBytes := manifest.GetTotals()
	if manifest.LogSegmentCount > 0 {
		return fmt.Sprintf("%d keys (%s) and %s, as of timestamp %d", pairCount, humanize.IBytes(uint64(dataBytes)), english.Plural(manifest.LogSegmentCount, "log segment", ""), manifest.Timestamp)
	}
	return fmt.Sprintf("%d keys (%s) as of timestamp %d", pairCount, humanize.IBytes(uint64(dataBytes)), manifest.Timestamp)
}
