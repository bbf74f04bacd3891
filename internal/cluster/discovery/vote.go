// Package discovery decides which cluster the seeds of a process stand for. One seed alone may have another cluster's disk,
// or be listed by mistake.
package discovery

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/readset/readset/internal/cluster/wire"
)

const (
	// WarningInterval is how often a process logs why its seeds have not decided on a cluster.
	WarningInterval = 10 * time.Second
	// silenceTimeout is how long after the first answer that names a cluster the silent seeds get to contradict it.
	silenceTimeout = 500 * time.Millisecond
	// refreshCount is how many of the seeds that have answered one round asks again. The seeds may be all nodes.
	refreshCount = 3
	// maxUnansweredCount is the number of successive unanswered queries after which a respondent's last answer expires.
	maxUnansweredCount = 20
)

// Vote collects the answers of seeds. It is not safe for concurrent use.
type Vote struct {
	newRequestID func() uint64
	// respondents are the seeds, and then the voters of the system regions that those describe.
	respondents []*respondent
	seedCount   int
	cursor      int
	// clusters holds the newest description of each cluster that a seed names, the first at firstAnswerTime.
	clusters        []*wire.ClusterInfo
	firstAnswerTime time.Duration
}

type respondent struct {
	address         string
	requestID       uint64 // answers come from the advertised address, which may differ
	unansweredCount int    // of the queries since the last answer
	hasAnswered     bool
	clusterID       uint64 // 0 for an empty store
	founderAddress  string // of the initialization that has reserved an empty store
}

// isMember counts a silent respondent for each cluster that lists its address.
func (r *respondent) isMember(info *wire.ClusterInfo) bool {
	if r.hasAnswered {
		return r.clusterID == info.ClusterId
	}
	return slices.ContainsFunc(info.Stores, func(store *wire.StoreRecord) bool { return store.Address == r.address })
}

// NewVote returns a Vote without answers.
func NewVote(seeds []string, newRequestID func() uint64) *Vote {
	v := &Vote{newRequestID: newRequestID}
	for _, address := range seeds {
		v.getRespondent(address)
	}
	v.seedCount = len(v.respondents)
	return v
}

func (v *Vote) getRespondent(address string) *respondent {
	index := slices.IndexFunc(v.respondents, func(r *respondent) bool { return r.address == address })
	if index < 0 {
		index, v.respondents = len(v.respondents), append(v.respondents, &respondent{address: address, requestID: v.newRequestID()})
	}
	return v.respondents[index]
}

func (v *Vote) getSeeds() []*respondent { return v.respondents[:v.seedCount] }

// SendQueries starts one round.
func (v *Vote) SendQueries(send func(address string, message *wire.Message)) {
	v.cursor += refreshCount
	for index, r := range v.respondents {
		if r.unansweredCount >= maxUnansweredCount {
			*r = respondent{address: r.address, requestID: r.requestID}
		}
		// A cluster is bootstrapped on the first seed.
		if !r.hasAnswered || r.unansweredCount > 0 || index == 0 || (index+v.cursor)%len(v.respondents) < refreshCount {
			r.unansweredCount++
			send(r.address, &wire.Message{RequestId: r.requestID, Body: &wire.Message_ClusterInfoRequest{ClusterInfoRequest: &wire.ClusterInfoRequest{}}})
		}
	}
	v.clusters = slices.DeleteFunc(v.clusters, func(info *wire.ClusterInfo) bool {
		return !slices.ContainsFunc(v.getSeeds(), func(r *respondent) bool { return r.clusterID == info.ClusterId })
	})
}

// Receive takes an answer to SendQueries. It ignores any other description.
func (v *Vote) Receive(requestID uint64, info *wire.ClusterInfo, now time.Duration) {
	index := slices.IndexFunc(v.respondents, func(r *respondent) bool { return r.requestID == requestID })
	if index < 0 {
		return
	}
	sender := v.respondents[index]
	sender.unansweredCount, sender.hasAnswered, sender.clusterID, sender.founderAddress = 0, true, info.GetClusterId(), info.GetFounderAddress()
	if len(v.clusters) == 0 {
		v.firstAnswerTime = now
	}
	switch clusterIndex := slices.IndexFunc(v.clusters, func(known *wire.ClusterInfo) bool { return known.ClusterId == info.GetClusterId() }); {
	case clusterIndex < 0 && info.GetClusterId() != 0 && index < v.seedCount:
		v.clusters = append(v.clusters, info)
	case clusterIndex >= 0 && info.IsNewer(v.clusters[clusterIndex]):
		v.clusters[clusterIndex] = info
	}
}

// FindWinner returns the cluster that a majority of the seeds belongs to. Without such a majority, it returns the only
// candidate that is running, since the old disk of a cluster that has been replaced lists the same addresses. Otherwise it
// returns nil.
func (v *Vote) FindWinner(now time.Duration) *wire.ClusterInfo {
	for _, info := range v.clusters {
		if hasMajority(v.getSeeds(), info) {
			return info
		}
	}
	running := slices.DeleteFunc(v.ListCandidates(), func(info *wire.ClusterInfo) bool { return !hasMajority(v.getSystemVoters(info), info) })
	if len(running) != 1 || v.HasSilentSeed() && now < v.firstAnswerTime+silenceTimeout {
		return nil
	}
	return running[0]
}

// HasSilentSeed reports whether some seed has never answered, or has stopped answering.
func (v *Vote) HasSilentSeed() bool {
	return slices.ContainsFunc(v.getSeeds(), func(r *respondent) bool { return !r.hasAnswered })
}

// HasSeedOutside reports whether some seed belongs to a cluster other than clusterID.
func (v *Vote) HasSeedOutside(clusterID uint64) bool {
	return slices.ContainsFunc(v.getSeeds(), func(r *respondent) bool { return r.clusterID != 0 && r.clusterID != clusterID })
}

// ListCandidates returns the clusters that have most of the seeds that are not empty, or half if no seed names another. A
// silent seed counts for each cluster that lists its address, and a reserved one for the cluster of its founder.
func (v *Vote) ListCandidates() []*wire.ClusterInfo {
	return slices.DeleteFunc(slices.Clone(v.clusters), func(info *wire.ClusterInfo) bool {
		memberCount, otherCount := 0, 0
		for _, r := range v.getSeeds() {
			if r.isMember(info) || r.founderAddress != "" && v.getFounder(r).isMember(info) {
				memberCount++
			} else if r.clusterID != 0 || !r.hasAnswered {
				otherCount++
			}
		}
		return memberCount < max(otherCount, 1) || memberCount == otherCount && v.HasSeedOutside(info.ClusterId)
	})
}

// getFounder treats a founder that the vote does not query by its advertised address as silent.
func (v *Vote) getFounder(reserved *respondent) *respondent {
	for _, r := range v.respondents {
		if r.address == reserved.founderAddress {
			return r
		}
	}
	return &respondent{address: reserved.founderAddress}
}

func (v *Vote) getSystemVoters(info *wire.ClusterInfo) (voters []*respondent) {
	for _, replica := range info.SystemRegion.GetReplicas() {
		if store := info.FindStore(replica.StoreId); store != nil && !replica.IsLearner {
			voters = append(voters, v.getRespondent(store.Address))
		}
	}
	return voters
}

func hasMajority(respondents []*respondent, info *wire.ClusterInfo) bool {
	memberCount := 0
	for _, r := range respondents {
		if r.clusterID == info.ClusterId {
			memberCount++
		}
	}
	return 2*memberCount > len(respondents)
}

// LogAnswers warns that the vote has no winner.
func (v *Vote) LogAnswers(logger *slog.Logger) {
	logger.Warn("the nodes of --join do not establish one running cluster", "answers", v.DescribeSeeds())
}

// DescribeSeeds returns the answer of each seed, for operators.
func (v *Vote) DescribeSeeds() string {
	var descriptions []string
	for _, r := range v.getSeeds() {
		switch {
		case !r.hasAnswered:
			descriptions = append(descriptions, r.address+" does not answer")
		case r.clusterID == 0:
			descriptions = append(descriptions, r.address+" is in no cluster")
		default:
			descriptions = append(descriptions, fmt.Sprintf("%s is in cluster %016x", r.address, r.clusterID))
		}
	}
	return strings.Join(descriptions, ", ")
}
