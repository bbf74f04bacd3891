// Package home models where the record of one request is stored and found, while its client restarts and retries, deploys change
// the function's home rule, regions split, merge and expire records, and the cluster is upgraded, backed up and restored.
//
// An attempt checks and writes its record atomically with its effect, as package commit justifies. A split or a merge is atomic, as
// packages commit and merge justify.
package home

import "github.com/readset/readset/internal/testing/model"

const (
	// Key 0 is the location of a request without a home. The other keys are homes.
	keyCount       = 3
	noHome   uint8 = 0

	atMostOnce model.Property = "the data contains the request's effect at most once"
	acceptance model.Property = "no server takes the client's id for invalid"

	goalOtherRule  = "a retry finds its record after a deploy has changed the rule"
	goalMerge      = "a retry finds its record after a split and a merge"
	goalRestore    = "a retry finds a restored record at its home"
	goalUpgrade    = "a retry finds a record without a home, although the client knows a rule"
	goalExpiration = "a retry is refused because its record has expired"
)

// defect removes one rule from the protocol.
type defect string

const (
	serverEvaluatesRule    defect = "server-locates-the-record-by-the-current-rule"
	homeNotStored          defect = "client-stores-only-the-uuid"
	sendBeforeStore        defect = "client-sends-before-it-stores"
	publishBeforeUpgrade   defect = "server-publishes-rules-below-the-cluster-version"
	acceptBeforeUpgrade    defect = "server-accepts-homes-below-the-cluster-version"
	restoreBeforeUpgrade   defect = "restore-writes-homes-below-the-cluster-version"
	dropDeletesRecords     defect = "dropping-a-table-deletes-its-records"
	splitForgetsFloor      defect = "split-forgets-the-floor"
	splitForgetsMaxTime    defect = "split-forgets-the-latest-request-time"
	mergeKeepsLeftFloor    defect = "merge-keeps-the-left-floor"
	mergeKeepsLeftMaxTime  defect = "merge-keeps-the-left-latest-request-time"
	backupOmitsHome        defect = "backup-omits-the-home"
	restoreExpiresOnlyHash defect = "restore-raises-only-the-floor-of-requests-without-a-home"
)

// location is one routing key, with a copy of the state of its region.
type location struct {
	hasRecord    bool
	startsRegion bool
	// isExpired means that the region's floor is above the request's time.
	isExpired bool
	// mayHaveRecord means that the region's latest request time has reached the request's. Otherwise it reads no record.
	mayHaveRecord bool
}

type cluster struct {
	locations   [keyCount]location
	effectCount uint8
	// isUpgraded means that the cluster version allows homes. Until then, any server or store may be of the previous release.
	isUpgraded bool
}

type backup struct {
	exists      bool
	records     model.Set
	effectCount uint8
	isExpired   bool // its floor is above the request's time
}

type client struct {
	knownRule       uint8
	hasID, isStored bool
	home            uint8
}

type state struct {
	cluster
	backup    backup
	client    client
	rule      uint8     // the home that the deployed rule gives the request's arguments
	sentHomes model.Set // of the attempts
	// The rest is history.
	isFound, isRefusedAsExpired, isRefusedAsInvalid, hasMerged, isRestored bool
}

type protocol struct {
	// isDatedAhead means that the request's time is above that of any backup, which must then contain its record.
	isDatedAhead bool
	defect       defect
}

func (p *protocol) GetInitialState() state { return state{} }

func (p *protocol) AddSteps(s state, steps *model.Steps[state]) {
	s.isFound, s.isRefusedAsExpired = false, false
	p.addClientSteps(s, steps)
	for home := range s.sentHomes.All() {
		p.addAttemptSteps(s, home, steps)
	}
	for key := range uint8(keyCount) {
		next := s
		next.rule = key
		if p.defect == dropDeletesRecords && s.rule != noHome && s.rule != key {
			next.locations[s.rule].hasRecord = false
		}
		steps.Add(next, "a deploy replaces the home table, and the rule gives home %d", key)
		p.addRegionSteps(s, key, steps)
	}
	p.addBackupSteps(s, steps)
	s.isUpgraded = true
	steps.Add(s, "the cluster version rises")
}

func (p *protocol) addClientSteps(s state, steps *model.Steps[state]) {
	if next := s; s.isUpgraded || p.defect == publishBeforeUpgrade {
		next.client.knownRule = s.rule
		steps.Add(next, "the client learns the rule")
	}
	if next := s; !s.client.hasID {
		next.client.hasID, next.client.home = true, s.client.knownRule
		steps.Add(next, "the client gives the id home %d", next.client.home)
		return
	}
	next := s
	next.client.isStored = true
	steps.Add(next, "the client stores the id")
	if next := s; s.client.isStored || p.defect == sendBeforeStore {
		next.sentHomes.Add(s.client.home)
		steps.Add(next, "the client sends an attempt")
	}
	s.client.knownRule = noHome
	if !s.client.isStored || p.defect == homeNotStored {
		s.client = client{}
	}
	steps.Add(s, "the client restarts")
}

func (p *protocol) addAttemptSteps(s state, home uint8, steps *model.Steps[state]) {
	if home != noHome && !s.isUpgraded {
		// A restore into a cluster of the previous release is a downgrade, after which a refusal is right.
		if next := s; !s.isRestored {
			next.isRefusedAsInvalid = true
			steps.Add(next, "a server of the previous release gets the attempt with home %d", home)
		}
		if p.defect != acceptBeforeUpgrade {
			return
		}
	}
	if p.defect == serverEvaluatesRule && home != noHome {
		home = s.rule
	}
	switch current := s.locations[home]; {
	case current.isExpired:
		s.isRefusedAsExpired = true
	case current.mayHaveRecord && current.hasRecord:
		s.isFound = true
	default:
		s.effectCount++
		s.writeRecord(home)
	}
	steps.Add(s, "an attempt reaches the region of key %d", home)
}

// getRegion returns the locations of the region that contains key.
func (c *cluster) getRegion(key uint8) []location {
	start, end := key, key+1
	for start > 0 && !c.locations[start].startsRegion {
		start--
	}
	for end < keyCount && !c.locations[end].startsRegion {
		end++
	}
	return c.locations[start:end]
}

func (c *cluster) setRegionState(key uint8, isExpired, mayHaveRecord bool) {
	region := c.getRegion(key)
	for index := range region {
		region[index].isExpired, region[index].mayHaveRecord = isExpired, mayHaveRecord
	}
}

func (c *cluster) writeRecord(key uint8) {
	c.locations[key].hasRecord = true
	c.setRegionState(key, c.locations[key].isExpired, true)
}

func (p *protocol) addRegionSteps(s state, key uint8, steps *model.Steps[state]) {
	current, next := s.locations[key], s
	if current.isExpired {
		next.locations[key].hasRecord = false
		steps.Add(next, "a sweep deletes the expired records at key %d", key)
	} else {
		next.setRegionState(key, true, current.mayHaveRecord)
		steps.Add(next, "the region of key %d raises its floor", key)
	}
	if key == 0 {
		return
	}
	s.locations[key].startsRegion = !current.startsRegion
	if left := s.locations[key-1]; current.startsRegion {
		s.hasMerged = s.hasMerged || current.hasRecord && !left.mayHaveRecord
		s.setRegionState(key, left.isExpired || current.isExpired && p.defect != mergeKeepsLeftFloor,
			left.mayHaveRecord || current.mayHaveRecord && p.defect != mergeKeepsLeftMaxTime)
		steps.Add(s, "the region that starts at key %d merges into its left neighbor", key)
	} else {
		s.setRegionState(key, current.isExpired && p.defect != splitForgetsFloor, current.mayHaveRecord && p.defect != splitForgetsMaxTime)
		steps.Add(s, "a region splits at key %d", key)
	}
}

func (p *protocol) addBackupSteps(s state, steps *model.Steps[state]) {
	next := s
	next.backup = p.takeBackup(&s.cluster)
	steps.Add(next, "a backup is taken")
	if !s.backup.exists {
		return
	}
	s.cluster, s.isRestored = cluster{effectCount: s.backup.effectCount}, true
	s.locations[1].startsRegion = true
	s.setRegionState(0, s.backup.isExpired, false)
	s.setRegionState(1, s.backup.isExpired && p.defect != restoreExpiresOnlyHash, false)
	for key := range s.backup.records.All() {
		s.writeRecord(key)
	}
	if hasHomes := s.backup.records&^model.NewSet(noHome) != 0; !hasHomes || p.defect == restoreBeforeUpgrade {
		steps.Add(s, "the backup is restored into a cluster of the previous version")
	}
	s.isUpgraded = true
	steps.Add(s, "the backup is restored into a new cluster")
}

// takeBackup assumes the worst of a cluster that is not upgraded: stores of the previous release report no homes.
func (p *protocol) takeBackup(c *cluster) backup {
	taken := backup{exists: true, effectCount: c.effectCount, isExpired: !p.isDatedAhead}
	for key, current := range c.locations {
		taken.isExpired = taken.isExpired || current.isExpired
		switch {
		case !current.hasRecord || !p.isDatedAhead:
		case c.isUpgraded && p.defect != backupOmitsHome:
			taken.records.Add(uint8(key))
		default:
			taken.records.Add(noHome)
		}
	}
	return taken
}

func (p *protocol) FindViolation(s *state, _ bool) model.Property {
	switch {
	case s.effectCount > 1:
		return atMostOnce
	case s.isRefusedAsInvalid:
		return acceptance
	}
	return ""
}

func (p *protocol) VisitGoals(s *state, visit func(string, bool)) {
	home := s.client.home
	visit(goalOtherRule, s.isFound && home != noHome && s.rule != noHome && s.rule != home)
	visit(goalMerge, s.isFound && s.hasMerged)
	visit(goalRestore, s.isFound && s.isRestored && home != noHome && s.backup.records == model.NewSet(home))
	visit(goalUpgrade, s.isFound && home == noHome && s.client.knownRule != noHome)
	visit(goalExpiration, s.isRefusedAsExpired && s.effectCount == 1 && !s.locations[home].hasRecord)
}
