package backup

import (
	"context"
	"slices"
	"time"

	"github.com/readset/readset/internal/cluster/changelog"
	"github.com/readset/readset/internal/cluster/kv"
)

// scanWidth is the number of spans whose first pages are read at once, and so bounds the memory of a scan in pages.
const scanWidth = 128

// orderedScan reads the versions of one segment. A page ends with its region, so reading one after another would take a round trip
// for each region, with or without writes.
type orderedScan struct {
	Options
	store   changelog.Store
	segment segmentRange
	// visit gets the versions in key order, and then newest first.
	visit func(changelog.Version) error
	// maxRequestMillis has the changelog.Scan.MaxRequestMillis of each span.
	maxRequestMillis []uint64
}

// run requires ascending spans.
func (s *orderedScan) run(ctx context.Context, spans []kv.Span) error {
	s.Concurrency = scanWidth
	for group := range slices.Chunk(spans, scanWidth) {
		scans, firstPages := make([]*changelog.Scan, len(group)), make([][]changelog.Version, len(group))
		if err := s.runSilently(ctx, len(group), func(ctx context.Context, index int) (err error) {
			scans[index] = changelog.NewScan(s.store, group[index:index+1], s.segment.from, s.segment.to)
			firstPages[index], err = s.readPage(ctx, scans[index])
			return err
		}); err != nil {
			return err
		}
		for index, scan := range scans {
			if err := s.finishSpan(ctx, scan, firstPages[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *orderedScan) finishSpan(ctx context.Context, scan *changelog.Scan, page []changelog.Version) (err error) {
	for err == nil {
		for _, version := range page {
			if err := s.visit(version); err != nil {
				return err
			}
		}
		if scan.IsDone() {
			s.maxRequestMillis = append(s.maxRequestMillis, scan.MaxRequestMillis)
			return nil
		}
		page, err = s.readPage(ctx, scan)
	}
	return err
}

func (s *orderedScan) readPage(ctx context.Context, scan *changelog.Scan) (page []changelog.Version, _ error) {
	err := s.retryRequest(ctx, func(timeout time.Duration) (err error) {
		page, err = scan.ReadPage(timeout)
		return err
	})
	return page, err
}
