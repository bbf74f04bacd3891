package testbed

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/server/bulk"
	"github.com/readset/readset/internal/server/schema"
)

const (
	// The consumer and the backup are each killed after a random time up to maxFollowerLifetime.
	maxFollowerLifetime = 20 * time.Second
	followTimeout       = 2 * time.Minute
)

// Follower runs `readset changes` and `readset backup --continuous`, and kills and restarts both at random.
type Follower struct {
	cluster  *Cluster
	location string
	// startTimestamp is that of the first export, which the backup can also restore.
	startTimestamp uint64
	stopConsumer   func()
	stopBackup     func()
	// KillCount counts the ends of both commands.
	KillCount atomic.Int64

	mutex    sync.Mutex
	rows     map[string]string // by table and key; the export with the stream applied
	position uint64
	failure  error // of the last consumer
}

// StartFollower writes the backup to location, or else to the data directory.
func (c *Cluster) StartFollower(ctx context.Context, location string) (_ *Follower, err error) {
	f := &Follower{cluster: c, location: cmp.Or(location, c.local.GetPath("continuous-backup")), stopConsumer: func() {}}
	f.stopBackup = f.repeatCommand(ctx, func(ctx context.Context) {
		_, _ = c.runCommand(ctx, "backup", f.location, "--continuous", c.getJoinFlag())
	})
	if f.startTimestamp, err = f.waitUntilRestorable(ctx); err == nil {
		f.rows, err = f.exportRows(ctx, f.startTimestamp)
	}
	if err != nil {
		f.Stop()
		return nil, err
	}
	f.position = f.startTimestamp
	f.stopConsumer = f.repeatCommand(ctx, f.consumeChanges)
	return f, nil
}

// Stop ends both commands.
func (f *Follower) Stop() {
	f.stopConsumer()
	f.stopBackup()
}

func (f *Follower) repeatCommand(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(rand.N(maxFollowerLifetime / 10)) {
			lifetime, end := context.WithTimeout(ctx, rand.N(maxFollowerLifetime))
			run(lifetime)
			end()
			f.KillCount.Add(1)
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}

// pollUntil returns the last error of attempt after followTimeout.
func pollUntil(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(followTimeout); ; time.Sleep(200 * time.Millisecond) {
		if err := attempt(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// waitUntilRestorable returns the timestamp of a restore with arguments.
func (f *Follower) waitUntilRestorable(ctx context.Context, arguments ...string) (timestamp uint64, err error) {
	err = pollUntil(ctx, func() error {
		output, err := f.cluster.runCommand(ctx, append([]string{"restore", f.location, "--verify-only"}, arguments...)...)
		if err == nil {
			timestamp, err = parseBackupTimestamp(output)
		}
		return err
	})
	return timestamp, err
}

func (f *Follower) consumeChanges(ctx context.Context) {
	urls := f.cluster.ListServerURLs()
	command, diagnostics := f.cluster.newCommand(ctx, "changes", "--from", fmt.Sprint(f.getPosition()), "--url", urls[rand.IntN(len(urls))])
	output, err := command.StdoutPipe()
	if err = cmp.Or(err, command.Start()); err == nil {
		lines := bufio.NewReader(output)
		for line, readErr := lines.ReadBytes('\n'); readErr == nil; line, readErr = lines.ReadBytes('\n') {
			f.applyLine(line)
		}
		err = command.Wait()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failure = fmt.Errorf("readset changes: %w: %s", err, diagnostics)
}

func (f *Follower) getPosition() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.position
}

// applyLine skips a malformed line, which the comparison then finds.
func (f *Follower) applyLine(text []byte) {
	var line struct {
		bulk.ChangeLine
		Changes []struct {
			Table    string
			Key, Row json.RawMessage
		}
	}
	_ = json.Unmarshal(text, &line)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.position = max(f.position, line.Timestamp, line.Resolved)
	for _, change := range line.Changes {
		if key := change.Table + " " + string(change.Key); string(change.Row) == "null" {
			delete(f.rows, key)
		} else {
			f.rows[key] = string(change.Row)
		}
	}
}

func (f *Follower) exportRows(ctx context.Context, timestamp uint64) (map[string]string, error) {
	url, directory := f.cluster.ListServerURLs()[0], f.cluster.local.GetPath(fmt.Sprint("export-", timestamp))
	if _, err := f.cluster.runCommand(ctx, "export", "--at", fmt.Sprint(timestamp), "--output", directory+"/", "--force", "--url", url); err != nil {
		return nil, err
	}
	definition, err := f.readSchema(ctx, url)
	if err != nil {
		return nil, err
	}
	rows := map[string]string{}
	for _, table := range definition.Tables {
		contents, err := os.ReadFile(filepath.Join(directory, table.Name+".jsonl"))
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(contents) {
			var fields map[string]json.RawMessage
			if err := json.Unmarshal(line, &fields); err != nil {
				return nil, err
			}
			rows[table.Name+" "+formatKey(table.PrimaryKey, fields)] = string(bytes.TrimSpace(line))
		}
	}
	return rows, nil
}

// formatKey returns a primary key as the change stream prints it.
func formatKey(primaryKey []string, fields map[string]json.RawMessage) string {
	var components []string
	for _, name := range primaryKey {
		components = append(components, string(fields[name]))
	}
	if len(components) > 1 {
		return "[" + strings.Join(components, ",") + "]"
	}
	return cmp.Or(strings.Join(components, ""), string(fields[schema.GeneratedKeyField]))
}

func (f *Follower) readSchema(ctx context.Context, url string) (definition schema.Definition, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+bulk.SchemaPath, nil)
	if err != nil {
		return definition, err
	}
	request.Header.Set("Authorization", "Bearer "+f.cluster.Credentials.AdminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return definition, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return definition, fmt.Errorf("%s: status %s", request.URL, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&definition)
	return definition, err
}

// Finish waits until both commands have caught up, and stops them. It fails unless the first export with the stream applied
// equals a second export. It returns backups at backupCount random timestamps between the two.
func (f *Follower) Finish(ctx context.Context, backupCount int) (backups []Backup, _ error) {
	defer f.Stop()
	now := uint64(time.Now().UnixMicro())
	if err := pollUntil(ctx, func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.position < now {
			return fmt.Errorf("the stream is at timestamp %d, below %d: %w", f.position, now, f.failure)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	f.stopConsumer()
	expected, err := f.exportRows(ctx, f.position)
	if err != nil {
		return nil, err
	}
	for _, rows := range []map[string]string{expected, f.rows} {
		for key := range rows {
			if f.rows[key] != expected[key] {
				return nil, fmt.Errorf("the stream up to timestamp %d leaves the row %s as %q, and the export has %q", f.position, key, f.rows[key], expected[key])
			}
		}
	}
	for range backupCount {
		backups = append(backups, Backup{Timestamp: f.startTimestamp + rand.Uint64N(f.position-f.startTimestamp), location: f.location, nodeCount: 1})
	}
	_, err = f.waitUntilRestorable(ctx, "--at", fmt.Sprint(f.position))
	return backups, err
}
