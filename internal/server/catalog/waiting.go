package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
)

// A server whose Go version is not active waits for a deploy. It announces the version in storage: the manifest once, and a
// timestamp that it renews. An announcement changes nothing that the cluster runs.

const (
	announcementInterval = time.Second
	announcementLifetime = 5 * time.Second
)

// The version follows each prefix.
var (
	announcementPrefix = keyspace.WaitingGoVersions.NewKey('t')
	manifestPrefix     = keyspace.WaitingGoVersions.NewKey('m')
	announcementSpan   = kv.Span{Start: announcementPrefix, End: kv.GetPrefixEnd(announcementPrefix)}
)

func getManifestKey(version string) []byte { return slices.Concat(manifestPrefix, []byte(version)) }

func getAnnouncementAge(announcement []byte, at kv.Stamp) time.Duration {
	return time.Duration(at.Timestamp-kv.GetKeyHead(announcement)) * time.Microsecond
}

// announceWhileWaiting returns when ctx ends. It reads no storage while this server's Go version is active.
func (c *Catalog) announceWhileWaiting(ctx context.Context) {
	var loggedReason string
	for delay := time.Duration(0); sleep(ctx, delay) == nil; {
		at := c.Store.GetNewestStamp()
		current, err := c.getProgram(at)
		// A new cluster must stay empty for a restore.
		if err != nil || at.CatalogVersion == 0 || current.record.Active.Go.Version == c.goVersion {
			delay, loggedReason = retryDelay, ""
			continue
		}
		delay = announcementInterval
		if c.checkCanTakeOver(current.record) == nil {
			if err := c.announce(current); err != nil && !errors.Is(err, kv.ErrCatalogChanged) {
				c.Logger.Warn("could not announce the Go version, and will retry", "error", err)
			}
		}
		if reason := c.describeWaiting(current.record).Error(); reason != loggedReason {
			loggedReason = reason
			c.Logger.Warn("waiting for a deploy", "go_version", c.goVersion, "reason", reason)
		}
	}
}

// describeWaiting says what this server, whose Go version is not active, waits for.
func (c *Catalog) describeWaiting(stored *record) error {
	state := fmt.Sprintf("the cluster runs Go app version %q, but this server has version %q", stored.Active.Go.Version, c.goVersion)
	if c.GoApp == nil {
		return errors.New(state)
	}
	if err := c.checkCanTakeOver(stored); err != nil {
		return fmt.Errorf("%s, which cannot be deployed: %w", state, err)
	}
	return fmt.Errorf("%s; to activate it, run: readset deploy --go-version %s", state, c.goVersion)
}

func (c *Catalog) announce(current *program) error {
	key := slices.Concat(announcementPrefix, []byte(c.goVersion))
	return c.transact(current, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		previous, err := snapshot.Get(key)
		writes := []kv.Pair{{Key: key, Value: binary.BigEndian.AppendUint64(nil, at.Timestamp)}}
		if previous == nil {
			writes = append(writes, kv.Pair{Key: getManifestKey(c.goVersion), Value: encodeStored(c.goManifest)})
		}
		return writes, err
	})
}

// listWaitingVersions returns the Go versions whose announcements have not expired.
func (c *Catalog) listWaitingVersions(at kv.Stamp) (versions []string, _ error) {
	for span := announcementSpan; span.Start != nil; {
		batch, err := readFirstPairs(c.Store, at, kv.ReadRange{Span: span})
		if err != nil {
			return nil, err
		}
		for _, pair := range batch.Pairs {
			if getAnnouncementAge(pair.Value, at) < announcementLifetime {
				versions = append(versions, string(pair.Key[len(announcementPrefix):]))
			}
		}
		span.Start = batch.ResumeKey
	}
	return versions, nil
}

// readGoManifest requires that version is waiting at the stamp.
func (c *Catalog) readGoManifest(version string, at kv.Stamp) (*goManifest, error) {
	var manifest goManifest
	encoded, err := kv.ReadValue(c.Store, at, getManifestKey(version), storageTimeout)
	if err == nil {
		encoded, err = decompressStored(encoded)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &manifest, json.RejectUnknownMembers(true))
	}
	if errors.Is(err, json.ErrUnknownName) {
		return nil, newRefusal("nothing was deployed: Go version %q was built with a later release of readset than this server; "+
			"pass the --url of a waiting server", version)
	}
	if err != nil {
		return nil, fmt.Errorf("read the manifest of Go version %q: %w", version, err)
	}
	return &manifest, nil
}

func (c *Catalog) deleteExpiredAnnouncements(current *program) error {
	return c.transact(current, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		var deletes []kv.Pair
		err := snapshot.Scan(announcementSpan, false, 0, func(key, announcement []byte) bool {
			if getAnnouncementAge(announcement, at) >= announcementLifetime {
				deletes = append(deletes, kv.Pair{Key: key}, kv.Pair{Key: getManifestKey(string(key[len(announcementPrefix):]))})
			}
			return true
		})
		return deletes, err
	})
}
