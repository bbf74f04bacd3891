package indexload

import (
	"context"
	"time"
)

const (
	// costRoundCount is how often the table with the index and the table without are measured in turns.
	costRoundCount = 4
	// costBatchCount is the number of commits of loadBatchSize rows in one round, at scale 1.
	costBatchCount = 40
)

// measureWriteCosts precedes loadRows, whose compactions would add to it. loadRows overwrites its rows.
func (t *trial) measureWriteCosts(ctx context.Context) error {
	updatedCount, version := min(costWritesPerSecond, t.rowCount), 0
	updateRows := func(table string) (rowCount int, _ error) {
		endTime := time.Now().Add(t.Duration / (2 * costRoundCount))
		commits, err := t.sendWrites(ctx, costWritesPerSecond, func(number int) write {
			version++
			return write{Table: table, ID: number % updatedCount, Count: 1, Version: version, IsUpdate: true}
		}, func() bool { return time.Now().After(endTime) })
		return len(commits), err
	}
	updateBatches := func(table string) (rowCount int, err error) {
		for ; err == nil && rowCount < int(costBatchCount*loadBatchSize*t.Scale); rowCount += loadBatchSize {
			version++
			_, err = t.clients[0].Mutate(ctx, "loads:put", write{Table: table, ID: rowCount % updatedCount, Count: loadBatchSize, Version: version})
		}
		return rowCount, err
	}
	for _, table := range []string{plainTable, t.name} {
		if _, err := t.clients[0].Mutate(ctx, "loads:put", write{Table: table, Count: updatedCount}); err != nil {
			return err
		}
	}
	_, err := updateRows(plainTable) // warms up
	m := &t.measurement
	if err == nil {
		m.PlainWriteUs, m.IndexedWriteUs, err = t.compareCosts(ctx, updateRows)
	}
	if err == nil {
		m.PlainRowUs, m.IndexedRowUs, err = t.compareCosts(ctx, updateBatches)
	}
	return err
}

// compareCosts returns the CPU time of all nodes for each row that update writes.
func (t *trial) compareCosts(ctx context.Context, update func(table string) (rowCount int, _ error)) (plainUs, indexedUs float64, _ error) {
	costs := map[string]float64{}
	for range costRoundCount {
		for _, table := range []string{plainTable, t.name} {
			before := t.monitor.ReadUsage(ctx)
			rowCount, err := update(table)
			if err != nil {
				return 0, 0, err
			}
			costs[table] += 1e6 * (getCPUSeconds(t.monitor.ReadUsage(ctx)) - getCPUSeconds(before)) / float64(max(1, rowCount)*costRoundCount)
		}
	}
	return costs[plainTable], costs[t.name], nil
}
