package kvclient

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/readset/readset/internal/cluster/kv"
)

func TestSplitKeysDivideOnlyTheRegionsWithTooLargeAShare(t *testing.T) {
	var sample []kv.Pair
	for key := byte(100); key > 0; key-- {
		sample = append(sample, kv.Pair{Key: []byte{key}})
	}
	assert.Equal(t, [][]byte{{26}, {51}, {76}}, chooseSplitKeys(sample, [][]byte{{0}}, 4))
	assert.Equal(t, [][]byte{{76}}, chooseSplitKeys(sample, [][]byte{{51}, {0}, {21}}, 4))
	assert.Empty(t, chooseSplitKeys(sample, [][]byte{{0}, {30}, {50}, {80}}, 4))
	assert.Empty(t, chooseSplitKeys(nil, [][]byte{{0}}, 4))
}
