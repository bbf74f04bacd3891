package bulk

import (
	"bytes"
	"errors"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/function"
)

// SpreadRequest is the first line of a request. Each other line is a random row of the import.
type SpreadRequest struct {
	ImportRequest
	// ByteCount is the size of all rows that the import adds.
	ByteCount int64 `json:"byteCount"`
}

func (s *Service) serveSpread(request admin.Request) (any, error) {
	var parameters SpreadRequest
	firstLine, lines, _ := bytes.Cut(request.Body, []byte("\n"))
	if err := decodeRequest(firstLine, &parameters); err != nil {
		return nil, err
	}
	var (
		spans  []kv.Span
		sample []kv.Pair
	)
	_, err := s.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, at kv.Stamp) ([]kv.Pair, error) {
		_, target, err := s.locateRun(&parameters.Run, at)
		if err != nil {
			return nil, err
		}
		spans = []kv.Span{target.Primary.GetSpan()}
		for _, index := range target.Indexes {
			spans = append(spans, index.GetSpan())
		}
		if _, sample, err = applyRows(&parameters.ImportRequest, target, snapshot, 0, slices.Collect(bytes.Lines(lines)), 0); err != nil {
			return nil, err
		}
		return nil, errNoCommit
	})
	if !errors.Is(err, errNoCommit) {
		return nil, err
	}
	if spreader, canSpread := s.Store.(kv.Spreader); canSpread {
		return struct{}{}, spreader.SpreadSpans(spans, sample, parameters.ByteCount, storageTimeout)
	}
	return struct{}{}, nil
}
