package region

import (
	"cmp"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/storage/format"
)

// recordExpiry widens the range of expiries of the bucket of write. A sweep removes no version above its floor, so a value
// counts from its commit timestamp at the earliest.
func (s *State) recordExpiry(write kv.Pair, timestamp kv.Timestamp) {
	if _, expiry := kv.SplitExpiry(write.Key, write.Value); expiry != 0 {
		widenExpiries(s.Buckets[s.findBucketIndex(write.Key)], max(expiry, timestamp), max(expiry, timestamp))
	}
}

// widenExpiries adds a range of expiries, which may be 0 and 0, to that of bucket.
func widenExpiries(bucket *format.Bucket, minExpiry, maxExpiry kv.Timestamp) {
	if maxExpiry != 0 {
		bucket.MinExpiry, bucket.MaxExpiry = min(cmp.Or(bucket.MinExpiry, minExpiry), minExpiry), max(bucket.MaxExpiry, maxExpiry)
	}
}

// advanceExpiries records that a sweep covers the expiries of bucket up to floor.
func advanceExpiries(bucket *format.Bucket, floor kv.Timestamp) {
	if bucket.MaxExpiry <= floor {
		bucket.MinExpiry, bucket.MaxExpiry = 0, 0
	} else {
		bucket.MinExpiry = max(bucket.MinExpiry, floor+1)
	}
}
