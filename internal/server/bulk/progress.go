package bulk

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/keyspace"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/schema"
)

// Run is the import of one file, however many commands that takes. A batch commits only while its Run is stored and
// unfinished, and together with a batchRecord, so it commits at most once.
type Run struct {
	Table string `json:"table"`
	// PrimaryKey is that of the table when the file was checked.
	PrimaryKey []string `json:"primaryKey"`
	// Digest identifies the content of the file, and the options with which it is read.
	Digest []byte `json:"digest"`
	// KeyTime is the creation time in the generated keys.
	KeyTime time.Time `json:"keyTime"`
	// StartTimestamp distinguishes the runs of one file. It is 0 until the run is stored.
	StartTimestamp kv.Timestamp `json:"startTimestamp"`
	// Epoch is that of the table when a command last started or resumed the run. Each command raises the epoch of its tables,
	// and a batch commits only with the current one. A live command sends its batch again; that of an ended one is void.
	Epoch uint64 `json:"epoch"`
	// IsFinished means that every row was written. The run stays stored, without its batch records, since whoever started
	// the command may not have seen it succeed.
	IsFinished bool `json:"isFinished,omitzero"`
}

// StartRequest asks for the stored run with the Table and Digest of Run. If there is none, it stores Run, unless IsDryRun.
type StartRequest struct {
	Run         Run  `json:"run"`
	IsDryRun    bool `json:"isDryRun"`
	RaisesEpoch bool `json:"raisesEpoch"`
	// DiscardedTimestamp is the StartTimestamp of a stored run that Run replaces, or 0.
	DiscardedTimestamp kv.Timestamp `json:"discardedTimestamp"`
	File               File         `json:"file"`
}

// File determines the generated keys, whatever the options of the import. Their time is ModificationTime, unless the file has
// resumed a run with another KeyTime, which it then keeps.
type File struct {
	ContentDigest    [sha256.Size]byte `json:"contentDigest"`
	ModificationTime time.Time         `json:"modificationTime"`
}

// StartResult answers a StartRequest.
type StartResult struct {
	Run Run `json:"run"`
	// TableEpoch differs from Run.Epoch if another command has imported into the table since.
	TableEpoch uint64 `json:"tableEpoch"`
	// FileKeyTime is the KeyTime for a new run of the file.
	FileKeyTime time.Time `json:"fileKeyTime"`
}

// BatchPart locates the rows of a request in their file. The parts of one batch are sent in order.
type BatchPart struct {
	FirstLine int `json:"firstLine"` // of the batch
	LastLine  int `json:"lastLine"`
	RowOffset int `json:"rowOffset"` // of this part in the batch
	// RequestID is the same in each retry of the request.
	RequestID string `json:"requestId"`
}

// batchRecord is the progress of one batch.
type batchRecord struct {
	RowCount int `json:"rowCount"` // of its first rows, which have committed
	// The request that committed last, and its answer.
	RequestID string       `json:"requestId"`
	Result    ImportResult `json:"result"`
}

// locateRun returns the key of run. It has the id of the primary index, so a table that is declared again starts without runs.
func (s *Service) locateRun(run *Run, at kv.Stamp) ([]byte, *schema.Table, error) {
	if len(run.Digest) != sha256.Size {
		return nil, nil, function.NewError(errorcode.InvalidRequest, "digest must have %d bytes, got %d", sha256.Size, len(run.Digest))
	}
	current, err := s.Catalog.GetSchema(at)
	if err != nil {
		return nil, nil, err
	}
	target, err := findTable(current, run.Table)
	if err != nil {
		return nil, nil, err
	}
	if !slices.Equal(current.Definition.FindTable(run.Table).PrimaryKey, run.PrimaryKey) {
		return nil, nil, function.NewError(errorcode.InvalidRequest, "a deploy has changed the primary key of table %q during the import", run.Table)
	}
	return slices.Concat(getEpochKey(target), run.Digest), target, nil
}

func getEpochKey(target *schema.Table) []byte {
	return slices.Concat(keyspace.Imports.NewKey(), target.Primary.GetSpan().Start)
}

func (f *File) getKey(target *schema.Table) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat(getEpochKey(target), f.ContentDigest[:]), uint64(f.ModificationTime.UnixMicro()))
}

func (r *Run) getBatchPrefix(runKey []byte) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(runKey), r.StartTimestamp)
}

func (r *Run) getBatchKey(runKey []byte, part BatchPart) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(r.getBatchPrefix(runKey), uint64(part.FirstLine)), uint64(part.LastLine))
}

// loadRecord returns the zero value if key is absent.
func loadRecord[T any](snapshot function.Snapshot, key []byte) (record T, err error) {
	encoded, err := snapshot.Get(key)
	if encoded != nil {
		err = json.Unmarshal(encoded, &record)
	}
	return record, err
}

func decodeRequest(encoded []byte, parameters any) error {
	if err := json.Unmarshal(encoded, parameters, json.RejectUnknownMembers(true)); err != nil {
		return function.NewError(errorcode.InvalidRequest, "malformed import request: %v", err)
	}
	return nil
}

func (s *Service) serveStart(request admin.Request) (any, error) {
	var parameters StartRequest
	if err := decodeRequest(request.Body, &parameters); err != nil {
		return nil, err
	}
	type startOutcome struct {
		StartResult
		discardedPrefix []byte
	}
	created := parameters.Run
	result, err := mutation.NewCall(s.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (result startOutcome, writes []kv.Pair, _ error) {
		key, target, err := s.locateRun(&created, at)
		if err != nil {
			return result, nil, err
		}
		run, runErr := loadRecord[Run](snapshot, key)
		fileKeyTime, fileErr := loadRecord[time.Time](snapshot, parameters.File.getKey(target))
		epoch, err := loadRecord[uint64](snapshot, getEpochKey(target))
		if err = cmp.Or(runErr, fileErr, err); err != nil {
			return result, nil, err
		}
		if fileKeyTime.IsZero() {
			fileKeyTime = parameters.File.ModificationTime
		}
		if !parameters.IsDryRun {
			created.StartTimestamp = cmp.Or(created.StartTimestamp, at.Timestamp) // any attempt may be the one that commits
		}
		if run.StartTimestamp == 0 || run.StartTimestamp == parameters.DiscardedTimestamp {
			run = created
		}
		result.StartResult = StartResult{run, epoch, fileKeyTime}
		if parameters.IsDryRun {
			return result, nil, errNoCommit
		}
		isResumed := !run.IsFinished || run.KeyTime.Equal(created.KeyTime)
		if target.HasGeneratedKey && isResumed && !run.KeyTime.Equal(fileKeyTime) {
			encoded, err := json.Marshal(run.KeyTime)
			if err != nil {
				return result, nil, err
			}
			writes = append(writes, kv.Pair{Key: parameters.File.getKey(target), Value: encoded})
		}
		if parameters.RaisesEpoch {
			epoch++
			writes = append(writes, kv.Pair{Key: getEpochKey(target), Value: strconv.AppendUint(nil, epoch, 10)})
		}
		result.Run.Epoch, result.TableEpoch = epoch, epoch
		result.discardedPrefix = (&Run{StartTimestamp: parameters.DiscardedTimestamp}).getBatchPrefix(key)
		encoded, err := json.Marshal(result.Run)
		return result, append(writes, kv.Pair{Key: key, Value: encoded}), err
	}).Commit(storageTimeout)
	if err == nil && parameters.DiscardedTimestamp != 0 {
		err = s.deletePrefix(result.discardedPrefix)
	}
	if err != nil && !errors.Is(err, errNoCommit) {
		return nil, err
	}
	return result.StartResult, nil
}

// serveFinish sets IsFinished in the runs of one command, and deletes their batch records.
func (s *Service) serveFinish(request admin.Request) (any, error) {
	var runs []Run
	if err := decodeRequest(request.Body, &runs); err != nil {
		return nil, err
	}
	batchPrefixes, err := mutation.NewCall(s.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (batchPrefixes [][]byte, writes []kv.Pair, _ error) {
		for _, run := range runs {
			key, _, err := s.locateRun(&run, at)
			if err != nil {
				return nil, nil, err
			}
			stored, err := loadRecord[Run](snapshot, key)
			if err != nil {
				return nil, nil, err
			}
			batchPrefixes = append(batchPrefixes, run.getBatchPrefix(key))
			if stored.StartTimestamp == run.StartTimestamp {
				stored.IsFinished = true
				encoded, err := json.Marshal(stored)
				if err != nil {
					return nil, nil, err
				}
				writes = append(writes, kv.Pair{Key: key, Value: encoded})
			}
		}
		return batchPrefixes, writes, nil
	}).Commit(storageTimeout)
	for index := 0; err == nil && index < len(runs); index++ {
		err = s.deletePrefix(batchPrefixes[index])
	}
	return struct{}{}, err
}

// deletePrefix takes several transactions, since a file may have more batches than one can delete.
func (s *Service) deletePrefix(prefix []byte) error {
	const pageSize = 10_000
	for {
		_, err := s.Transactor.Transact(storageTimeout, func(snapshot function.Snapshot, _ kv.Stamp) (deletes []kv.Pair, err error) {
			err = snapshot.Scan(kv.Span{Start: prefix, End: kv.GetPrefixEnd(prefix)}, false, pageSize, func(key, _ []byte) bool {
				deletes = append(deletes, kv.Pair{Key: bytes.Clone(key)})
				return len(deletes) < pageSize
			})
			if err == nil && deletes == nil {
				err = errNoCommit
			}
			return deletes, err
		})
		if errors.Is(err, errNoCommit) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
