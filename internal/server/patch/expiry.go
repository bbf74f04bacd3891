package patch

import "github.com/readset/readset/internal/cluster/kv"

// readValue returns the content of a stored value as a run at the timestamp sees it, and lowers p.ValidUntil to its expiry.
func (p *Patcher) readValue(key, stored []byte, at kv.Timestamp) []byte {
	content, expiry := kv.SplitExpiry(key, stored)
	switch {
	case expiry == 0:
	case expiry <= at:
		p.hasDoubt = p.hasDoubt || p.extensionTime != 0 && expiry > p.extensionTime
		return nil
	case p.ValidUntil == 0 || expiry < p.ValidUntil:
		p.ValidUntil = expiry
	}
	return content
}
