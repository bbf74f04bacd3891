package largedata

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// maxSampleCount bounds the number of values at which an index is checked.
const maxSampleCount = 100

func (r *run) measureImport(ctx context.Context) error {
	path := filepath.Join(r.directory, "checkpoints.csv")
	defer os.Remove(path)
	if err := r.writeCSV(path, r.Order == "key"); err != nil {
		return err
	}
	if err := r.measureCommand(ctx, importName, nil, r.addServerFlags("import", path)...); err != nil {
		return err
	}
	r.readRowCount = hotRowCount
	return r.checkIndexes(ctx)
}

func (r *run) measureIndexBuild(ctx context.Context) error {
	return r.measureDeploy(ctx, "index", appVersion{hasZoneIndex: true, requiresNote: r.version.requiresNote})
}

func (r *run) measureSchemaCheck(ctx context.Context) error {
	return r.measureDeploy(ctx, "check", appVersion{hasZoneIndex: r.version.hasZoneIndex, requiresNote: true})
}

func (r *run) getExportArguments() []string {
	return r.addServerFlags("export", "--table", "checkpoints")
}

func (r *run) measureExport(ctx context.Context) error {
	return r.measureCommand(ctx, "export", r.checkExport, r.getExportArguments()...)
}

func (r *run) getBackupDirectory() string { return filepath.Join(r.directory, "backup") }

func (r *run) measureBackup(ctx context.Context) error {
	return r.measureCommand(ctx, "backup", nil, r.addStorageFlags("backup", r.getBackupDirectory())...)
}

// measureColdClaims lets claims read any checkpoint, while the tables of all stores leave the page cache each second.
func (r *run) measureColdClaims(ctx context.Context) error {
	r.readRowCount = r.rowCount
	defer func() { r.readRowCount = hotRowCount }()
	if err := r.dropTablePages(); err != nil {
		return err
	}
	return r.measureJob(ctx, "cold", func() (usage commandUsage, err error) {
		for endTime := time.Now().Add(r.Duration); time.Now().Before(endTime) && err == nil; err = cmp.Or(r.dropTablePages(), ctx.Err()) {
			time.Sleep(min(time.Second, r.Duration))
		}
		return usage, err
	})
}

func (r *run) dropTablePages() error {
	for _, node := range r.cluster.StorageNodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*.sst"))
		for index := 0; err == nil && index < len(paths); index++ {
			var file *os.File
			if file, err = os.Open(paths[index]); err == nil {
				err = errors.Join(dropCachedPages(file), file.Close())
			} else if errors.Is(err, fs.ErrNotExist) { // a compaction has removed it
				err = nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureRestores replaces the cluster with each of those that it restores into.
func (r *run) measureRestores(ctx context.Context) error {
	restoredVersion := r.version
	for _, nodeCount := range r.RestoreNodeCounts {
		r.version = restoredVersion
		err := r.measureRestore(ctx, fmt.Sprintf("restore to %d nodes", nodeCount), r.getBackupDirectory(), nodeCount)
		if err == nil && slices.Contains(r.Jobs, indexAfterRestoreName) {
			err = r.measureDeploy(ctx, fmt.Sprintf("index on %d nodes", nodeCount), appVersion{hasZoneIndex: true, requiresNote: r.version.requiresNote})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureRestore replaces the cluster, and checks the rows of the new cluster after a restart. No server runs during the restore.
func (r *run) measureRestore(ctx context.Context, name, backupDirectory string, nodeCount int) error {
	if err := r.replaceCluster(ctx, nodeCount, 0); err != nil {
		return err
	}
	if err := r.measureCommand(ctx, name, nil, r.addStorageFlags("restore", backupDirectory)...); err != nil {
		return err
	}
	r.stopCluster()
	if err := r.startCluster(ctx, nodeCount, 1); err != nil {
		return err
	}
	if _, err := r.runCommand(ctx, r.checkExport, r.getExportArguments()...); err != nil {
		return err
	}
	return r.checkIndexes(ctx)
}

// checkIndexes compares the rows of some values of each index with the dataset.
func (r *run) checkIndexes(ctx context.Context) error {
	err := r.checkIndex(ctx, "by_time", "at", func(row *checkpoint) int { return row.at })
	if err == nil && r.version.hasZoneIndex {
		err = r.checkIndex(ctx, "by_zone", "zone", func(row *checkpoint) int { return row.zone })
	}
	return err
}

func (r *run) checkIndex(ctx context.Context, index, field string, getField func(*checkpoint) int) error {
	values := make([]int, min(maxSampleCount, r.rowCount/rowsPerTruck))
	for position := range values {
		values[position] = getField(new(r.getRow(rand.IntN(r.rowCount))))
	}
	for value, expected := range r.sumLatitudes(values, getField) {
		result, err := r.auditor.Query(ctx, "fleet:sumLatitudes", map[string]any{"index": index, "field": field, "value": value})
		if err != nil {
			return err
		}
		if actual := [2]int{}; json.Unmarshal(result.Value, &actual) != nil || actual != expected {
			return fmt.Errorf("index %s has the row count and sum %s at %s %d, expected %v", index, result.Value, field, value, expected)
		}
	}
	return nil
}
