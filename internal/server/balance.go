package server

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/dashboard"
)

// Clients rank the advertised servers by a hash of their affinity key. A server only bounds its own share of the
// connections. See journal/affinity.md.

const (
	balanceInterval = time.Second
	// maxListedAge keeps a server listed through a time in which it fails to commit its reports. Clients ask each server
	// for its state themselves, so a list that changed with every stall would only move them around.
	maxListedAge   = time.Minute
	maxListedCount = 256
	maxURLBytes    = 256

	// A server turns new clients away above fullFactor times the mean, and moves clients above excessFactor times it. Each
	// bound also has connectionSlack.
	fullFactor, excessFactor = 1.15, 1.25
	connectionSlack          = 50
	// Each interval moves this share of the excess, since the reports of the receivers trail by a few intervals.
	movedShare = 0.25
)

// parseAdvertisedURL returns the normalized form of a URL that is not empty.
func parseAdvertisedURL(text string) (string, error) {
	if text == "" {
		return "", nil
	}
	normalized, err := protocol.NormalizeURL(text)
	if err != nil {
		return "", fmt.Errorf("--advertise-url: %w", err)
	}
	parsed, _ := url.Parse(text) // NormalizeURL has parsed it
	address, _ := netip.ParseAddr(parsed.Hostname())
	if parsed.User != nil || strings.ContainsAny(text, "?#") || parsed.Hostname() == "" || address.IsUnspecified() || len(text) > maxURLBytes {
		return "", fmt.Errorf("--advertise-url must name a host that clients can dial, in at most %d bytes and with no user, query or fragment", maxURLBytes)
	}
	return normalized, nil
}

func (s *Server) balanceClients(ctx context.Context) {
	ticker := time.NewTicker(balanceInterval)
	defer ticker.Stop()
	// The reports of the others are up to two intervals old. While all servers fill up, the current count would exceed them.
	var recentCounts [3]int
	for index := 0; s.config.AdvertisedURL != ""; index++ {
		peers := s.dashboard.ListPeers()
		recentCounts[index%len(recentCounts)] = s.gateway.CountConnections()
		s.gateway.SetServerURLs(listServerURLs(s.config.AdvertisedURL, peers))
		s.gateway.LimitLoad(computeExcess(s.config.AdvertisedURL, slices.Min(recentCounts[:]), peers))
		if !waitForTick(ctx, ticker) {
			return
		}
	}
}

func listServerURLs(ownURL string, peers []dashboard.Peer) []string {
	urls := []string{ownURL}
	for _, peer := range peers {
		if peer.ReportAge <= maxListedAge {
			urls = append(urls, peer.URL)
		}
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	return urls[:min(len(urls), maxListedCount)]
}

// computeExcess ignores the peers with ownURL, which is then that of a load balancer.
func computeExcess(ownURL string, ownCount int, peers []dashboard.Peer) (isFull bool, moveCount int) {
	totalCount, serverCount := ownCount, 1
	for _, peer := range peers {
		if peer.IsAvailable && peer.URL != ownURL {
			totalCount, serverCount = totalCount+peer.ConnectionCount, serverCount+1
		}
	}
	count, mean := float64(ownCount-connectionSlack), float64(totalCount)/float64(serverCount)
	return count > fullFactor*mean, int(max(0, math.Ceil(movedShare*(count-excessFactor*mean))))
}
