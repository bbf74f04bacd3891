package oracleload

import (
	"context"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"github.com/readset/readset/internal/base/batch"
	"github.com/readset/readset/internal/base/host"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/mesh"
	"github.com/readset/readset/internal/cluster/oracleclient"
	"github.com/readset/readset/internal/cluster/transport"
	"github.com/readset/readset/internal/cluster/wire"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// process is an emulated store or server: the real connections and the real client of the oracle, and nothing else.
type process struct {
	host    host.Host
	mesh    *mesh.Mesh
	flusher *batch.Flusher
	oracle  *oracleclient.Client

	mutex    sync.Mutex
	follower *oracleclient.Follower
	feed     feedSummary
}

// feedSummary describes the intents that a server has received.
type feedSummary struct {
	position kv.Timestamp
	checksum uint32 // of the packed intents, which does not depend on how they were divided into frames
	gapCount int
	// timestamps are the distinct timestamps of the intents. Only a server that starts with a slice other than nil records them.
	timestamps []kv.Timestamp
}

func startProcess(h host.Host, info *wire.ClusterInfo, network transport.Options) (*process, error) {
	carrier, err := transport.NewTCP(network)
	if err != nil {
		return nil, err
	}
	p := &process{host: h, mesh: mesh.New(h, carrier, mesh.Options{Address: carrier.GetAddress()})}
	outbox := mesh.NewOutbox(p.mesh.Send)
	var lastRequestID atomic.Uint64
	lastRequestID.Store(h.Uint64() >> 16)
	p.oracle = oracleclient.New(oracleclient.Config{Clock: &oracleclient.Clock{}, Send: outbox.Queue, NewRequestID: func() uint64 { return lastRequestID.Add(1) }})
	p.oracle.SetClusterInfo(info)
	p.follower = oracleclient.NewFollower(p.oracle)
	p.follower.SetClusterInfo(info)
	p.flusher = batch.NewFlusher(h, func() {
		p.oracle.Flush(h.Now())
		outbox.Flush()
	})
	p.mesh.Listen(p.receiveMessages)
	return p, nil
}

func (p *process) startFeed(feed feedSummary) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.feed = feed
	p.follower.Request(feed.position, p.host.Now())
}

func (p *process) getFeed() feedSummary {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.feed
}

func tickProcesses(ctx context.Context, processes ...*process) {
	for ticks := time.Tick(tickInterval); ctx.Err() == nil; <-ticks {
		for _, p := range processes {
			p.tick()
		}
	}
}

func (p *process) tick() {
	p.oracle.Tick(p.host.Now())
	p.mutex.Lock()
	p.follower.Tick(p.host.Now())
	p.mutex.Unlock()
	p.flusher.Flush()
}

func (p *process) receiveMessages(from string, messages []*wire.Message) {
	for _, message := range messages {
		switch body := message.Body.(type) {
		case *wire.Message_Timestamps:
			p.oracle.Receive(from, message.RequestId, body.Timestamps, p.host.Now())
		case *wire.Message_IntentFrame:
			p.receiveFrame(message.RequestId, body.IntentFrame)
		}
	}
	p.flusher.Flush()
}

func (p *process) receiveFrame(requestID uint64, frame *wire.IntentFrame) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.follower.Receive(requestID, frame, p.host.Now()) {
		return
	}
	feed := &p.feed
	if frame.From > feed.position {
		feed.gapCount++
	}
	if feed.timestamps != nil {
		for timestamp := range kv.PackedIntents(frame.Intents).All() {
			if timestamp != feed.position {
				feed.timestamps, feed.position = append(feed.timestamps, timestamp), timestamp
			}
		}
	}
	feed.position, feed.checksum = frame.To.Timestamp, crc32.Update(feed.checksum, castagnoliTable, frame.Intents)
	p.follower.Request(feed.position, p.host.Now())
}
