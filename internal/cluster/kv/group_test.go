package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestListVersionsDatesEachWriteOfAGroup(t *testing.T) {
	writes := PackPairs([]Pair{{[]byte("b"), []byte("b3")}, {[]byte("c"), []byte("c1")}, {[]byte("d"), nil}})
	groupVersions := PackPairs([]Pair{
		{[]byte("a"), PackGroupVersions([]GroupVersion{{Offset: 7}})},
		{[]byte("b"), PackGroupVersions([]GroupVersion{{3, []byte("b1")}, {2, nil}, {0, []byte("b3")}})},
		{[]byte("d"), PackGroupVersions([]GroupVersion{{Offset: 1}})},
	})
	var actual []string
	for version, timestamp := range ListVersions(writes, groupVersions, 100) {
		actual = append(actual, fmt.Sprintf("%s=%s@%d", version.Key, version.Value, timestamp))
	}
	assert.Equal(t, []string{"b=b1@97", "b=@98", "b=b3@100", "c=c1@100", "d=@99"}, actual)
	assert.EqualValues(t, 7, GetMaxGroupOffset(groupVersions))
}

func TestGroupVersionsMustDescendWithinTheGroup(t *testing.T) {
	packed := PackGroupVersions([]GroupVersion{{2, []byte("value")}, {Offset: 1}})
	assert.True(t, AreGroupVersionsValid(packed, 3))
	assert.False(t, AreGroupVersionsValid(packed, 2))
	assert.False(t, AreGroupVersionsValid(packed[:len(packed)-1], 3))
	assert.False(t, AreGroupVersionsValid(nil, 3))
	assert.False(t, AreGroupVersionsValid(PackGroupVersions([]GroupVersion{{Offset: 1}, {Offset: 1}}), 3))
}
