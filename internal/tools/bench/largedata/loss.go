package largedata

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"time"

	"github.com/readset/readset/internal/tools/bench/monitor"
	"github.com/readset/readset/internal/tools/localcluster"
)

const lagPollInterval = 20 * time.Millisecond

// Loss describes the acknowledged claims that a restore lacks, after the cluster and its continuous backup were killed.
type Loss struct {
	ClaimCount int     `json:"claimCount"`
	Seconds    float64 `json:"seconds"` // from the acknowledgement of the first until the kill
	// MaxLagSeconds is the highest readset_backup_lag_seconds, which bounds what a kill at another time would have lost.
	MaxLagSeconds float64 `json:"maxLagSeconds"`
}

// measureLoss replaces the cluster with a restore of its continuous backup.
func (r *run) measureLoss(ctx context.Context) error {
	directory, claims, loss := filepath.Join(r.directory, "archive"), r.foreground, &Loss{}
	claims.answerTimes = map[int]time.Time{}
	var killTime time.Time
	if err := r.measureJob(ctx, "continuous backup", func() (_ commandUsage, err error) {
		loss.MaxLagSeconds, killTime, err = r.runContinuousBackup(ctx, directory)
		return commandUsage{}, err
	}); err != nil {
		return err
	}
	if err := r.measureRestore(ctx, "restore with its log", directory, r.StorageNodeCount); err != nil {
		return err
	}
	restoredClaims := make([]int, len(claims.shownClaims))
	for board := range restoredClaims {
		result, err := r.auditor.Query(ctx, "fleet:board", map[string]int{"id": board})
		if err != nil {
			return err
		}
		number, err := strconv.Atoi(string(result.Value))
		if restoredClaims[board] = number; err != nil || number > claims.shownClaims[board] || number != 0 && number%len(restoredClaims) != board {
			return fmt.Errorf("the restored board %d shows claim %s, and its last claim was %d", board, result.Value, claims.shownClaims[board])
		}
	}
	loss.countClaims(claims.answerTimes, restoredClaims, killTime)
	r.report.Loss = loss
	return nil
}

// countClaims adds the claims that were acknowledged before killTime, and are later than the restored claim of their board.
func (l *Loss) countClaims(answerTimes map[int]time.Time, restoredClaims []int, killTime time.Time) {
	for number, answerTime := range answerTimes {
		if answerTime.Before(killTime) && number > restoredClaims[number%len(restoredClaims)] {
			l.ClaimCount, l.Seconds = l.ClaimCount+1, max(l.Seconds, killTime.Sub(answerTime).Seconds())
		}
	}
}

// runContinuousBackup kills the command once the archive has been restorable for Duration. Nothing reaches the archive after that, as
// after the loss of the cluster.
func (r *run) runContinuousBackup(ctx context.Context, directory string) (maxLagSeconds float64, killTime time.Time, _ error) {
	reservation, err := localcluster.ReserveAddress("127.0.0.1")
	if err != nil {
		return 0, killTime, err
	}
	defer reservation.Release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	exitErrors := make(chan error, 1)
	go func() {
		_, err := r.runCommand(ctx, nil, r.addStorageFlags("backup", directory, "--continuous", "--http-listen", reservation.Address)...)
		exitErrors <- err
	}()
	for endTime := (time.Time{}); endTime.IsZero() || time.Now().Before(endTime); {
		select {
		case err := <-exitErrors:
			return 0, killTime, fmt.Errorf("the continuous backup has ended: %w", err)
		case <-time.After(lagPollInterval):
		}
		values, _ := r.monitor.Scrape(ctx, monitor.Endpoint{URL: "http://" + reservation.Address}) // fails until the command listens
		if maxLagSeconds = max(maxLagSeconds, values["readset_backup_lag_seconds"]); endTime.IsZero() && values["readset_backup_restorable"] == 1 {
			endTime = time.Now().Add(r.Duration)
		}
	}
	killTime = time.Now()
	cancel()
	<-exitErrors //nolint:errcheck // it reports the signal
	return maxLagSeconds, killTime, nil
}
