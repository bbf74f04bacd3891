package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/readset/readset/internal/cluster/kv"
)

// Until its manifest is written, a backup also has these files, from which Options.ShouldResume continues it:
//
//	plan-TIMESTAMP.json         its stamp, and how it divides the key space
//	part-TIMESTAMP-INDEX.json   the chunks of one finished part
//
// Each has the form of a manifest, so one that was cut off fails its checksum, and counts as missing.
const (
	planNameFormat = "plan-%016d.json"
	// partBytes is about the size of a part on disk.
	partBytes = 32 << 20
)

// plan is the contents of a plan file.
type plan struct {
	ClusterID uint64        `json:"clusterId"`
	Stamp     kv.Stamp      `json:"stamp"`
	Parts     []kv.SpanPart `json:"parts"`
}

func (p *plan) getName() string { return fmt.Sprintf(planNameFormat, p.Stamp.Timestamp) }

func (p *plan) getPartName(index int) string {
	return fmt.Sprintf("part-%016d-%06d.json", p.Stamp.Timestamp, index)
}

func (c *creation) writeRecord(ctx context.Context, name string, record any) error {
	contents, err := encodeRecord(formatVersion, record)
	if err != nil {
		return err
	}
	// If the file exists, it is damaged, or another command has written it. This run does not depend on it.
	if err := c.location.createFile(ctx, name, contents); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("write %s to %v: %w", name, c.location, err)
	}
	return nil
}

// readRecord reports false if the file is missing or damaged.
func (c *creation) readRecord(ctx context.Context, name string, record any) (bool, error) {
	contents, err := c.location.readFile(ctx, name, maxManifestBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("read %s from %v: %w", name, c.location, err)
	}
	return decodeRecord(name, contents, record) == nil, nil
}

// createPlan divides the key space at c.stamp.
func (c *creation) createPlan(ctx context.Context, clusterID uint64) error {
	c.plan = &plan{ClusterID: clusterID, Stamp: c.stamp}
	if err := c.retryRequest(ctx, func(timeout time.Duration) (err error) {
		c.plan.Parts, err = kv.DivideSpan(c.client, c.stamp, kv.KeySpace, partBytes, timeout)
		return err
	}); err != nil {
		return err
	}
	return c.writeRecord(ctx, c.plan.getName(), c.plan)
}

// loadPlan sets c.plan and c.stamp to those of the last interrupted backup at the location.
func (c *creation) loadPlan(ctx context.Context) error {
	names, err := c.location.listFiles(ctx)
	if err != nil {
		return fmt.Errorf("list %v: %w", c.location, err)
	}
	for _, name := range names {
		var found plan
		if _, err := fmt.Sscanf(name, planNameFormat, &found.Stamp.Timestamp); err != nil || found.Stamp.Timestamp < c.stamp.Timestamp {
			continue
		}
		if isIntact, err := c.readRecord(ctx, name, &found); err != nil {
			return err
		} else if isIntact {
			c.plan, c.stamp = &found, found.Stamp
		}
	}
	if c.plan == nil {
		return fmt.Errorf("%v holds no interrupted backup; omit --resume to start one", c.location)
	}
	return nil
}

// removePlan ignores errors, since nothing reads these files once there is a manifest.
func (c *creation) removePlan(ctx context.Context) {
	_ = c.runSilently(ctx, len(c.plan.Parts), func(ctx context.Context, index int) error {
		return c.location.removeFile(ctx, c.plan.getPartName(index))
	})
	_ = c.location.removeFile(ctx, c.plan.getName())
}
