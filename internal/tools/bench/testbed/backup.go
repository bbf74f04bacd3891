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

// Backup is a directory that the command backup has written.
type Backup struct {
	Timestamp uint64
	directory string
}

func (c *Cluster) getJoinFlag() string {
	return "--join=" + strings.Join(c.ListStorageAddresses(), ",")
}

// TakeBackup backs the running cluster up.
func (c *Cluster) TakeBackup(ctx context.Context) (backup Backup, err error) {
	c.backupCount++
	backup.directory = c.local.GetPath(fmt.Sprint("backup-", c.backupCount))
	output, err := c.runCommand(ctx, "backup", backup.directory, c.getJoinFlag())
	if err != nil {
		return backup, err
	}
	match := backupTimestampPattern.FindSubmatch(output)
	if match == nil {
		return backup, fmt.Errorf("the output of readset backup names no timestamp: %s", output)
	}
	backup.Timestamp, err = strconv.ParseUint(string(match[1]), 10, 64)
	return backup, err
}

// RestoreBackup starts another cluster that holds the backup's data and accepts the same credentials.
func (c *Cluster) RestoreBackup(ctx context.Context, backup Backup) (*Cluster, error) {
	options := c.options
	options.DataDirectory, options.StorageNodeCount, options.ServerCount = backup.directory+"-restored", restoredNodeCount, 0
	empty, err := startProcesses(ctx, options, c.Credentials)
	if err != nil {
		return nil, err
	}
	_, err = empty.runCommand(ctx, "restore", backup.directory, empty.getJoinFlag())
	empty.Stop()
	if err != nil {
		return nil, err
	}
	options.ServerCount = 1
	return startProcesses(ctx, options, c.Credentials)
}
