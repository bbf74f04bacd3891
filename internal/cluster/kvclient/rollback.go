package kvclient

import (
	"errors"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
)

// ErrRolledBack means that the stores no longer have the history that the client's feed has followed.
var ErrRolledBack = errors.New("the storage nodes were rolled back to an earlier copy of their data, so this process has cached rows and code that no longer exist; start it again")

// GetOracleTerms returns the recent terms of the oracle up to end, the position of the feed.
func (c *Client) GetOracleTerms() (terms wire.OracleTerms, end kv.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.follower.Terms, c.position
}

// checkHistory closes the client if message proves a rollback. A process cannot continue after one: its cache, its catalog, and the
// terms by which it orders leaders are all from the discarded history.
//
// A frame has the terms whenever they differ from the client's, so the feed never continues in another history. A description of the
// cluster also reaches a client that ignores the leaders for their lower Raft terms.
func (c *Client) checkHistory(message *wire.Message) {
	terms := message.GetIntentFrame().GetOracleTerms()
	if info := message.GetClusterInfo(); info != nil && info.ClusterId == c.clusterID {
		terms = info.OracleTerms
	}
	if !c.isRolledBack && c.follower.Terms.IsDiscardedBy(terms, c.position) {
		c.isRolledBack = true
		c.host.Go(func() { // Close waits for the tasks that receive messages
			c.Close()
			if c.onRollback != nil {
				c.onRollback(ErrRolledBack)
			}
		})
	}
}
