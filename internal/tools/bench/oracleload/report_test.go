package oracleload

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestCountViolationsFindsEachKind(t *testing.T) {
	first := feedSummary{checksum: 7, timestamps: []kv.Timestamp{1, 2, 3}}
	assert.Zero(t, countViolations([]kv.Timestamp{3, 1}, []feedSummary{first, {checksum: 7}, {gapCount: 1}}))
	assert.Equal(t, 1, countViolations([]kv.Timestamp{3, 1, 3}, []feedSummary{first}), "a shared timestamp")
	assert.Equal(t, 1, countViolations([]kv.Timestamp{4}, []feedSummary{first}), "a missing intent")
	assert.Equal(t, 1, countViolations([]kv.Timestamp{1}, []feedSummary{first, {checksum: 8}}), "another feed")
}
