package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/oracle"
)

func newConfirmClockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-clock",
		Short: "Move the database's time forward to that of the storage nodes' clocks",
		Long: "Move the database's time forward to that of the storage nodes' clocks.\n\n" +
			"By itself the database follows no step of over a day. Once a table has a lifetime, it follows none of over\n" +
			"ten seconds, nor a stop of the whole cluster of over five minutes.\n\nThe rows whose expiry the step passes are gone for good, so this\n" +
			"machine's clock must agree with the storage nodes.",
		Args: cobra.NoArgs,
	}
	return makeAdminCommand(command, 30*time.Second, func(session *adminSession, _ []string) error {
		status, err := session.GetStatus(session.getRemainingTimeout())
		if err != nil {
			return err
		}
		step := time.Duration(status.ClockErrorMillis) * time.Millisecond
		if step <= oracle.MaxClockError {
			session.printLine("No step of the clocks awaits a confirmation.")
			return nil
		}
		storageTime, localTime := time.UnixMicro(int64(status.Timestamp)).Add(step).UTC(), host.GetWallClock().UTC()
		if storageTime.Sub(localTime).Abs() > oracle.MaxClockError {
			return fmt.Errorf("nothing was changed: the storage nodes' clocks show %s, and this machine's clock %s; correct the wrong clocks",
				storageTime.Format(time.RFC3339), localTime.Format(time.RFC3339))
		}
		if err := session.SkipToTimestamp(kv.Timestamp(min(storageTime.UnixMicro(), localTime.UnixMicro())), session.getRemainingTimeout()); err != nil {
			return err
		}
		session.printLine("The database's time has moved forward by %v, to %s.", step.Round(time.Second), storageTime.Format(time.RFC3339))
		return nil
	})
}
