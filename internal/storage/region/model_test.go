package region

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/storage/engine"
	"github.com/readset/readset/internal/storage/format"
	"github.com/readset/readset/internal/storage/keys"
	"github.com/readset/readset/internal/storage/mvcc"
)

const modelKeys = "bcdefghi"

type modelTransaction struct {
	parts                      []*format.Prepare
	loggedCount, resolvedCount int
	proposedCount              int // also those that failed
	isAborted                  bool
	commitTimestamp            kv.Timestamp
}

func (m *modelTransaction) isAlone() bool    { return m.parts[0].Participants == nil }
func (m *modelTransaction) isPrepared() bool { return m.loggedCount == len(m.parts) && !m.isAborted }

func (m *modelTransaction) listStoredParts() []*format.Prepare {
	if m.isAborted {
		return nil
	}
	return m.parts[m.resolvedCount:m.loggedCount]
}

type modelReplica struct {
	*State
	checkpoint *engine.Image
	// earlyParts have their rows on the disk, ahead of their resolves.
	earlyParts map[*format.Prepare]bool
}

// regionModel applies one log to two replicas, which write rows early, take checkpoints, drop outcomes and restart
// independently. Both must always agree with a list of the transactions.
type regionModel struct {
	replicas     [2]modelReplica
	log          []*format.Command
	transactions []*modelTransaction
	newest       kv.Timestamp
	span         kv.Span
	floors       format.Floors
	watermark    kv.Timestamp
}

func (m *regionModel) drawReplica(t *rapid.T) *modelReplica {
	return &m.replicas[rapid.IntRange(0, 1).Draw(t, "replica")]
}

func (m *regionModel) drawTransaction(t *rapid.T, isEligible func(*modelTransaction) bool) *modelTransaction {
	eligible := slices.DeleteFunc(slices.Clone(m.transactions), func(transaction *modelTransaction) bool { return !isEligible(transaction) })
	if len(eligible) == 0 {
		t.Skip("no transaction is eligible")
	}
	return eligible[rapid.IntRange(0, len(eligible)-1).Draw(t, "transaction")]
}

func (m *regionModel) apply(t *rapid.T, command *format.Command, isSuccessExpected bool) (created [2][]*State) {
	m.log = append(m.log, command)
	for index, r := range m.replicas {
		var failure *wire.Failure
		created[index], failure = applyCommand(r.State, command.CloneVT())
		require.Equal(t, isSuccessExpected, failure == nil, "%v: %v", command, failure)
	}
	return created
}

func (m *regionModel) startTransaction(t *rapid.T) {
	transaction, partCount := &modelTransaction{}, rapid.IntRange(0, 3).Draw(t, "partCount")
	m.newest += 2
	id := &format.TransactionID{SnapshotTimestamp: m.newest - rapid.Uint64Range(1, 6).Draw(t, "age"), Nonce: m.newest}
	for index, key := range rapid.SliceOfNDistinct(rapid.SampledFrom([]byte(modelKeys)), max(partCount, 1), max(partCount, 1), rapid.ID).Draw(t, "keys") {
		part := &format.Prepare{Id: id, Timestamp: m.newest, PartIndex: uint32(index), PartCount: uint32(max(partCount, 1))}
		part.Writes = kv.PackPairs([]kv.Pair{{Key: []byte{key}, Value: fmt.Append(nil, id.Nonce)}})
		if part.Records = []*format.RequestRecord{newRecord(string(key), id.SnapshotTimestamp*1000+id.Nonce)}; partCount > 0 {
			part.Participants = bothRegions
		}
		transaction.parts = append(transaction.parts, part)
	}
	m.transactions = append(m.transactions, transaction)
	if rapid.IntRange(0, 4).Draw(t, "delay") < 4 {
		m.applyPart(t, transaction)
	}
}

func (m *regionModel) applyPart(t *rapid.T, transaction *modelTransaction) {
	part := transaction.parts[transaction.proposedCount]
	isAccepted := !transaction.isAborted && transaction.loggedCount == transaction.proposedCount && m.span.Contains(part.Records[0].RoutingKey) &&
		part.Id.SnapshotTimestamp >= max(m.floors.Transaction, m.floors.Version) && part.Records[0].TimeMillis >= m.floors.RequestMillis
	m.apply(t, &format.Command{Body: &format.Command_Prepare{Prepare: part}}, isAccepted)
	switch transaction.proposedCount++; {
	case !isAccepted:
		transaction.isAborted = transaction.isAborted || transaction.loggedCount > 0
	case transaction.isAlone():
		transaction.loggedCount, transaction.resolvedCount, transaction.commitTimestamp = 1, 1, part.Timestamp
	default:
		transaction.loggedCount++
	}
}

func (m *regionModel) prepare(t *rapid.T) {
	m.applyPart(t, m.drawTransaction(t, func(m *modelTransaction) bool { return m.proposedCount < len(m.parts) }))
}

func (m *regionModel) refuse(t *rapid.T) {
	transaction := m.drawTransaction(t, func(m *modelTransaction) bool { return !m.isAlone() })
	if id := transaction.parts[0].Id; transaction.commitTimestamp == 0 && rapid.Bool().Draw(t, "isAbort") {
		m.apply(t, &format.Command{Body: &format.Command_Resolve{Resolve: &format.Resolve{Id: id}}}, true)
		transaction.isAborted = true
	} else {
		m.apply(t, &format.Command{Body: &format.Command_Refuse{Refuse: id}}, true)
		transaction.isAborted = !transaction.isPrepared()
	}
}

func (m *regionModel) drawCommit(t *rapid.T) *modelTransaction {
	transaction := m.drawTransaction(t, func(m *modelTransaction) bool { return m.isPrepared() && m.resolvedCount < len(m.parts) })
	if transaction.commitTimestamp == 0 {
		transaction.commitTimestamp = transaction.parts[0].Timestamp + rapid.Uint64Range(0, 1).Draw(t, "grantOffset")
	}
	return transaction
}

func (m *regionModel) writeEarly(t *rapid.T) {
	r, transaction := m.drawReplica(t), m.drawCommit(t)
	prepared := r.Prepares[transaction.parts[0].Id.ToKV()]
	part := prepared.Parts[rapid.IntRange(0, len(prepared.Parts)-1).Draw(t, "part")]
	r.WritePart(prepared, part, transaction.commitTimestamp)
	r.earlyParts[transaction.parts[part.PartIndex]] = true
}

func (m *regionModel) resolve(t *rapid.T) {
	transaction := m.drawCommit(t)
	resolve := &format.Resolve{Id: transaction.parts[0].Id, CommitTimestamp: transaction.commitTimestamp, PartIndex: uint32(transaction.resolvedCount)}
	for range rapid.IntRange(1, 2).Draw(t, "copyCount") {
		m.apply(t, &format.Command{Body: &format.Command_Resolve{Resolve: resolve}}, true)
	}
	transaction.resolvedCount++
}

func (m *regionModel) collect(t *rapid.T) {
	timestamps := rapid.Uint64Range(m.newest-10, m.newest)
	floors := &format.Floors{Transaction: timestamps.Draw(t, "transaction"), Version: timestamps.Draw(t, "version"), RequestMillis: timestamps.Draw(t, "request") * 1000}
	m.apply(t, &format.Command{Body: &format.Command_Collect{Collect: &format.Collect{Floors: floors}}}, true)
	versionFloor := floors.Version
	for _, transaction := range m.transactions {
		for _, part := range transaction.listStoredParts() {
			versionFloor = min(versionFloor, part.Timestamp-1)
		}
	}
	m.floors.Transaction, m.floors.Version = max(m.floors.Transaction, floors.Transaction), max(m.floors.Version, versionFloor)
	m.floors.RequestMillis = max(m.floors.RequestMillis, floors.RequestMillis)
}

func (m *regionModel) split(t *rapid.T) {
	key := min(m.span.End[0]-1, modelKeys[len(modelKeys)-1]) - 1
	if key <= modelKeys[2] {
		t.Skip("the region is too small")
	}
	isAccepted := !slices.ContainsFunc(m.transactions, func(transaction *modelTransaction) bool {
		return slices.ContainsFunc(transaction.listStoredParts(), func(part *format.Prepare) bool { return part.Records[0].RoutingKey[0] >= key })
	})
	generation, bounds := m.replicas[0].Region.Generation, [][]byte{{key}, {key + 1}, m.span.End}
	created := m.apply(t, &format.Command{Body: &format.Command_Split{Split: &format.Split{Generation: generation, Keys: bounds[:2], FirstRegionId: 10 * generation}}}, isAccepted)
	if !isAccepted {
		return
	}
	m.span.End = bounds[0]
	for replicaIndex := range m.replicas {
		r := &m.replicas[replicaIndex]
		require.Len(t, created[replicaIndex], 2)
		for index, child := range created[replicaIndex] {
			child.WriteCheckpoint()
			for _, state := range []*State{child, Load(r.disk, 10*generation+uint64(index))} {
				require.Equal(t, generation+1, state.Region.Generation)
				m.checkRows(t, &modelReplica{State: state}, kv.Span{Start: bounds[index], End: bounds[index+1]})
			}
		}
		r.writeCheckpoint()
	}
}

func (r *modelReplica) getImage() *engine.Image { return r.disk.Flush().(*engine.Memory).GetImage() }

func (r *modelReplica) writeCheckpoint() {
	r.WriteCheckpoint()
	r.checkpoint = r.getImage()
}

func (m *regionModel) checkpoint(t *rapid.T) {
	r, watermark := m.drawReplica(t), rapid.Uint64Range(m.newest-10, m.newest+1).Draw(t, "watermark")
	storedPartCount := 0
	for _, transaction := range m.transactions {
		for _, part := range transaction.listStoredParts() {
			watermark, storedPartCount = min(watermark, part.Timestamp-1), storedPartCount+1
		}
	}
	m.watermark = max(m.watermark, watermark)
	r.DropOutcomes(func(uint64, kv.Timestamp) kv.Timestamp { return watermark }, nil)
	r.writeCheckpoint()
	require.Len(t, listPairs(r.disk, keys.GetStateSpan(testRegionID)), 2+storedPartCount+len(r.outcomes.chunks))
}

// restart loses the rows since the last checkpoint, or keeps them.
func (m *regionModel) restart(t *rapid.T) {
	r := m.drawReplica(t)
	if rapid.Bool().Draw(t, "keepsRows") {
		r.checkpoint = r.getImage()
	}
	r.State = Load(newDisk(r.checkpoint), testRegionID)
	for _, command := range m.log[r.Applied.Index-InitialIndex:] {
		applyCommand(r.State, command.CloneVT())
	}
	for part := range r.earlyParts {
		r.earlyParts[part] = false
	}
}

func (m *regionModel) checkRows(t *rapid.T, r *modelReplica, span kv.Span) {
	require.Equal(t, span, r.Region.GetSpan())
	require.Equal(t, []uint64{m.floors.Transaction, m.floors.Version, m.floors.RequestMillis},
		[]uint64{r.Floors.GetTransaction(), r.Floors.GetVersion(), r.Floors.GetRequestMillis()})
	history := map[string]int{}
	commits, _ := r.History.Find(kv.KeySpace, 0, m.newest+1, 1<<20)
	for _, commit := range commits {
		history[fmt.Sprint(commit.Stamp.Timestamp, string(commit.Writes))]++
	}
	for _, transaction := range m.transactions {
		for index, part := range transaction.parts {
			key, timestamp := part.Records[0].RoutingKey, max(transaction.commitTimestamp, part.Timestamp)
			if !span.Contains(key) {
				continue
			}
			historyKey := fmt.Sprint(timestamp, string(part.Writes))
			historyCount := history[historyKey]
			delete(history, historyKey)
			// After a restart, a part that was written early is locked until its resolve.
			isEarly, wasEarly := r.earlyParts[part]
			isWritten := isEarly || index < transaction.resolvedCount
			if wasEarly && !isWritten {
				continue
			}
			results, err := mvcc.ReadAll(r.disk.Flush(), timestamp, []kv.ReadRange{{Span: kv.Span{Start: key}}}, 1<<20)
			require.NoError(t, err)
			hasRow := len(results[0].Pairs) > 0 && string(results[0].Pairs[0].Value) == fmt.Sprint(part.Id.Nonce)
			record := FindRequest(r.disk.Flush(), part.Records[0])
			if hasRow != isWritten || (record.GetTimestamp() == timestamp) != isWritten || isWritten && r.Applied.MaxCommitTimestamp < timestamp ||
				historyCount > 1 || r.History.IsComplete(timestamp-1) && (historyCount == 1) != isWritten {
				t.Fatalf("part %v: isWritten %v, but hasRow %v, record %v, historyCount %d", part, isWritten, hasRow, record, historyCount)
			}
		}
	}
	require.Empty(t, slices.Collect(maps.Keys(history)))
}

func (m *regionModel) check(t *rapid.T) {
	for index := range m.replicas {
		r := &m.replicas[index]
		m.checkRows(t, r, m.span)
		for _, transaction := range m.transactions {
			id, expected, mayBeDropped := transaction.parts[0].Id.ToKV(), &wire.TransactionState{}, true
			switch {
			case transaction.isAborted:
				expected.State = wire.TransactionState_ABORTED
			case transaction.isAlone() || !transaction.isPrepared():
			case transaction.resolvedCount > 0:
				expected.State, expected.Timestamp = wire.TransactionState_COMMITTED, transaction.commitTimestamp
				mayBeDropped = m.watermark >= transaction.commitTimestamp && transaction.resolvedCount == len(transaction.parts)
			default:
				expected.State, expected.Timestamp, mayBeDropped = wire.TransactionState_PREPARED, transaction.parts[0].Timestamp, false
			}
			actual, isBelowFloor := r.FindTransaction(id), id.SnapshotTimestamp < m.floors.Transaction
			if isBelowFloor && mayBeDropped && (actual.GetState() == wire.TransactionState_TOO_OLD || expected.State == 0) {
				expected.State, expected.Timestamp = wire.TransactionState_TOO_OLD, 0
			}
			if actual.GetState() != expected.State || actual.GetTimestamp() != expected.Timestamp {
				t.Fatalf("replica %d has %v for transaction %v, expected %v", index, actual, id, expected)
			}
		}
	}
}

func TestReplicasMatchAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &regionModel{newest: 20}
		for index := range m.replicas {
			m.replicas[index] = modelReplica{State: newState(), earlyParts: map[*format.Prepare]bool{}}
			m.replicas[index].writeCheckpoint()
		}
		m.span = m.replicas[0].Region.GetSpan()
		for range 4 {
			t.Repeat(map[string]func(*rapid.T){
				"": m.check, "start": m.startTransaction, "prepare": m.prepare, "prepareAgain": m.prepare, "refuse": m.refuse, "writeEarly": m.writeEarly,
				"resolve": m.resolve, "collect": m.collect, "split": m.split, "checkpoint": m.checkpoint, "restart": m.restart,
			})
		}
	})
}
