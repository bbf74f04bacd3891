package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/readset/readset/internal/protocol"
)

// server is one URL that a Client may connect to.
type server struct {
	url  string // as configured or advertised
	name string // see protocol.NormalizeURL
	rank [sha256.Size]byte
}

func (s server) parseURL() *url.URL {
	parsed, _ := url.Parse(s.url) // NormalizeURL has parsed it
	return parsed
}

func (s server) getSyncURL(options *Options) string {
	parsed := s.parseURL()
	parsed.RawQuery = fmt.Sprintf("%s=%d", protocol.MaxStalenessParameter, options.MaxStaleness.Milliseconds())
	if options.UsesCompression {
		parsed.RawQuery += "&" + protocol.PartsQuery
	}
	parsed.Scheme = strings.Replace(parsed.Scheme, "http", "ws", 1)
	return parsed.JoinPath(protocol.SyncPath).String()
}

// serverList orders servers by rendezvous hashing. Clients with one key thus share their first server and its successors,
// and the keys of a failed server spread over all the others. It is safe for concurrent use.
type serverList struct {
	affinityKey string
	configured  []server
	isTrusted   func(*url.URL) bool // nil trusts no advertised server

	mutex      sync.Mutex
	ordered    []server // replaced, never modified
	proxyNames []string // of the configured URLs whose server did not advertise them
}

func newServerList(options Options) (*serverList, error) {
	l := &serverList{affinityKey: cmp.Or(options.AffinityKey, rand.Text()), isTrusted: options.IsTrustedServer}
	for _, serverURL := range options.URLs {
		parsed, err := l.parseServer(serverURL)
		if err != nil {
			return nil, fmt.Errorf("readset: %w", err)
		}
		l.configured = append(l.configured, parsed)
	}
	l.setOrder(nil)
	return l, nil
}

func (l *serverList) parseServer(serverURL string) (server, error) {
	name, err := protocol.NormalizeURL(serverURL)
	return server{serverURL, name, sha256.Sum256([]byte(l.affinityKey + "\n" + name))}, err
}

// setOrder puts proxies last, since they lead the clients of one key to different servers.
func (l *serverList) setOrder(advertised []server) {
	ordered := slices.Concat(l.configured, advertised)
	slices.SortStableFunc(ordered, func(a, b server) int {
		return cmp.Or(slices.Index(l.proxyNames, a.name)-slices.Index(l.proxyNames, b.name), bytes.Compare(a.rank[:], b.rank[:]))
	})
	l.ordered = slices.CompactFunc(ordered, func(a, b server) bool { return a.name == b.name })
}

// adoptURLs replaces the advertised servers with the trusted ones of urls, which source has sent. It reports whether the
// first server is now another.
func (l *serverList) adoptURLs(source server, urls []string) (hasNewFirst bool) {
	if l.isTrusted == nil || len(urls) == 0 {
		return false
	}
	var advertised []server
	for _, serverURL := range urls {
		// Only a normalized URL has no part, such as a user, that could mislead isTrusted.
		candidate, err := l.parseServer(serverURL)
		isDowngrade := strings.HasPrefix(source.name, "https:") && !strings.HasPrefix(serverURL, "https:")
		if err == nil && candidate.name == serverURL && !isDowngrade && l.isTrusted(candidate.parseURL()) {
			advertised = append(advertised, candidate)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(advertised) > 0 && !slices.Contains(urls, source.name) && !slices.Contains(l.proxyNames, source.name) {
		l.proxyNames = append(l.proxyNames, source.name)
	}
	previous := l.ordered[0]
	l.setOrder(advertised)
	return l.ordered[0].name != previous.name
}

func (l *serverList) getOrder() []server {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ordered
}

func (l *serverList) hasSingleURL() bool { return len(l.getOrder()) == 1 }

func (l *serverList) getFirst() server { return l.getOrder()[0] }

// listCandidates returns all servers: those in targetURLs, the others, and then current. Each part is in the order of rank, and
// the servers before current are rotated by skipCount.
func (l *serverList) listCandidates(current server, targetURLs []string, skipCount int) []server {
	var targets, others, last []server
	for _, candidate := range l.getOrder() {
		switch {
		case candidate.name == current.name:
			last = append(last, candidate)
		case slices.Contains(targetURLs, candidate.name):
			targets = append(targets, candidate)
		default:
			others = append(others, candidate)
		}
	}
	others = append(targets, others...)
	skipCount %= max(1, len(others))
	return slices.Concat(others[skipCount:], others[:skipCount], last)
}
