package format

import (
	"bytes"
	"slices"

	"github.com/readset/readset/internal/cluster/kv"
)

// UpgradeLegacy gives a proposal of version 1 its command, and reports whether it is one.
func (p *Proposal) UpgradeLegacy() bool {
	command := &Command{}
	switch {
	case p.LegacyPrepare != nil:
		command.Body = &Command_Prepare{p.LegacyPrepare.Upgrade()}
	case p.LegacyResolve != nil:
		command.Body = &Command_Resolve{p.LegacyResolve}
	case p.LegacyRefuse != nil:
		command.Body = &Command_Refuse{p.LegacyRefuse.Id}
	case p.LegacySplit != nil:
		command.Body = &Command_Split{p.LegacySplit}
	case p.LegacyCollect != nil:
		command.Body = &Command_Collect{p.LegacyCollect}
	case p.LegacySystem != nil:
		command.Body = &Command_System{p.LegacySystem}
	default:
		return false
	}
	p.Commands = []*Command{command}
	return true
}

// Upgrade returns the prepare as a single part.
func (p *LegacyPreparedTransaction) Upgrade() *Prepare {
	legacy := p.GetPrepare()
	prepare := &Prepare{
		Id: legacy.GetId(), Timestamp: p.Timestamp, Priority: legacy.GetPriority(), CatalogVersion: legacy.GetCatalogVersion(),
		Participants: legacy.GetParticipants(), PartCount: 1,
	}
	for _, span := range kv.NewSpanSet(convertAll(legacy.GetReads(), func(p *LegacyPair) kv.Span { return kv.Span{Start: p.First, End: p.Second} })) {
		prepare.Reads = kv.PackedSpans(prepare.Reads).Append(span)
	}
	writes := convertAll(legacy.GetWrites(), func(p *LegacyPair) kv.Pair { return kv.Pair{Key: p.First, Value: p.Second} })
	slices.SortFunc(writes, func(a, b kv.Pair) int { return bytes.Compare(a.Key, b.Key) })
	if prepare.Writes = kv.PackPairs(writes); legacy.GetRecord() != nil {
		prepare.Records = []*RequestRecord{legacy.Record}
	}
	return prepare
}
