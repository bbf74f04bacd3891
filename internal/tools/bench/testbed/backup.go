package testbed

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// restoredNodeCount differs from the usual sizes, since a restore must not depend on the original's.
const restoredNodeCount = 4

var backupTimestampPattern = regexp.MustCompile(`as of timestamp (\d+)`)

// Backup is a state that the command backup has written.
type Backup struct {
	Timestamp uint64
	location  string
	nodeCount int // of the cluster that restores it
}

func (c *Cluster) getJoinFlag() string {
	return "--join=" + strings.Join(c.ListStorageAddresses(), ",")
}

// TakeBackup backs the running cluster up.
func (c *Cluster) TakeBackup(ctx context.Context) (backup Backup, err error) {
	c.backupCount++
	backup.location, backup.nodeCount = c.local.GetPath(fmt.Sprint("backup-", c.backupCount)), restoredNodeCount
	output, err := c.runCommand(ctx, "backup", backup.location, c.getJoinFlag())
	if err != nil {
		return backup, err
	}
	backup.Timestamp, err = parseBackupTimestamp(output)
	return backup, err
}

func parseBackupTimestamp(output []byte) (uint64, error) {
	match := backupTimestampPattern.FindSubmatch(output)
	if match == nil {
		return 0, fmt.Errorf("the output of the command names no timestamp: %s", output)
	}
	return strconv.ParseUint(string(match[1]), 10, 64)
}

// RestoreBackup starts another cluster that holds the backup's data and accepts the same credentials.
func (c *Cluster) RestoreBackup(ctx context.Context, backup Backup) (*Cluster, error) {
	options := c.options
	options.DataDirectory, options.StorageNodeCount, options.ServerCount = c.local.GetPath(fmt.Sprint("restored-", backup.Timestamp)), backup.nodeCount, 0
	empty, err := startProcesses(ctx, options, c.Credentials)
	if err != nil {
		return nil, err
	}
	_, err = empty.runCommand(ctx, "restore", backup.location, "--at", fmt.Sprint(backup.Timestamp), empty.getJoinFlag())
	empty.Stop()
	if err != nil {
		return nil, err
	}
	options.ServerCount = 1
	return startProcesses(ctx, options, c.Credentials)
}
