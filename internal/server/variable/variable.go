// Package variable serves the endpoints behind `readset env`. No endpoint returns a value.
package variable

import (
	"context"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/protocol/errorcode"
	"github.com/readset/readset/internal/server/admin"
	"github.com/readset/readset/internal/server/cache"
	"github.com/readset/readset/internal/server/function"
	"github.com/readset/readset/internal/server/mutation"
	"github.com/readset/readset/internal/server/variablestore"
)

const (
	// Path answers a GET with the sorted names. A PUT stores its body as the variable in the parameter name, and a DELETE removes
	// that variable. Both answer with a Change.
	Path = "/admin/variables"

	storageTimeout = 10 * time.Second
	loadInterval   = time.Second
)

// Change is the result of setting or removing a variable.
type Change struct {
	HasExisted bool `json:"existed"`
}

// Service changes and lists the variables of a cluster.
type Service struct {
	Store      kv.Store
	Cache      *cache.Cache
	Transactor *mutation.Transactor
}

// ListEndpoints returns the endpoints at Path.
func (s *Service) ListEndpoints() []admin.Endpoint {
	return []admin.Endpoint{
		{Pattern: "GET " + Path, Serve: func(admin.Request) (any, error) { return s.ListNames() }},
		{Pattern: "PUT " + Path, MaxBodyBytes: variablestore.MaxValueBytes, Serve: func(request admin.Request) (any, error) {
			return s.Set(request.Parameters.Get("name"), string(request.Body))
		}},
		{Pattern: "DELETE " + Path, Serve: func(request admin.Request) (any, error) { return s.write(request.Parameters.Get("name"), nil) }},
	}
}

// ListNames returns the sorted names of the variables.
func (s *Service) ListNames() ([]string, error) {
	at, err := s.Store.GetFreshStamp(storageTimeout)
	if err != nil {
		return nil, err
	}
	names := []string{}
	err = s.visitVariables(at, func(key, _ []byte) { names = append(names, variablestore.GetName(key)) })
	return names, err
}

func (s *Service) visitVariables(at kv.Stamp, visit func(key, stored []byte)) error {
	return s.Cache.View(at, storageTimeout, func(snapshot function.Snapshot) error {
		return snapshot.Scan(variablestore.Span, false, 0, func(key, stored []byte) bool {
			visit(key, stored)
			return true
		})
	})
}

// Set stores a variable.
func (s *Service) Set(name, value string) (Change, error) {
	if !utf8.ValidString(value) {
		return Change{}, function.NewError(errorcode.InvalidRequest, "the value must be UTF-8 text; encode binary data, such as in Base64")
	}
	// The backups of an earlier release would copy the value without encrypting it.
	if version := s.Store.GetClusterVersion(); version < clusterversion.Actions {
		return Change{}, function.NewError(errorcode.InvalidRequest, "variables need cluster version %d, and the cluster has version %d; "+
			"that rises once all storage nodes and servers are upgraded, as readset status shows", clusterversion.Actions, version)
	}
	return s.write(name, variablestore.EncodeValue(value))
}

// write removes the variable if stored is nil.
func (s *Service) write(name string, stored []byte) (change Change, err error) {
	if !variablestore.IsValidName(name) { // the message omits name, which may be "NAME=value"
		return change, function.NewError(errorcode.InvalidRequest,
			"the name of a variable must be 1 to %d letters, digits and underscores, and must not start with a digit", variablestore.MaxNameBytes)
	}
	change, err = mutation.NewCall(s.Transactor, func(snapshot function.Snapshot, at kv.Stamp) (change Change, _ []kv.Pair, _ error) {
		if err := function.CheckNotRestoring(at); err != nil {
			return change, nil, err
		}
		variableCount := 0
		err := snapshot.Scan(variablestore.Span, false, 0, func(key, _ []byte) bool {
			variableCount++
			change.HasExisted = change.HasExisted || variablestore.GetName(key) == name
			return true
		})
		if err == nil && stored != nil && !change.HasExisted && variableCount >= variablestore.MaxCount {
			err = function.NewLimitError("the cluster has %d variables, which is the limit; remove one first", variableCount)
		}
		return change, []kv.Pair{{Key: variablestore.NewKey(name), Value: stored}}, err
	}).Commit(storageTimeout)
	if errors.Is(err, kv.ErrOutcomeUnknown) {
		err = function.NewError(errorcode.OutcomeUnknown, "variable %s may have changed; repeat the command", name)
	}
	return change, err
}

// MaintainRedaction decodes all values until ctx ends, so that this process also redacts a value that only another server
// has read. While no variable changes, the cache answers.
func (s *Service) MaintainRedaction(ctx context.Context) {
	for {
		if s.Cache.IsReady() {
			_ = s.visitVariables(s.Cache.GetRecentStamp(), func(_, stored []byte) { variablestore.DecodeValue(stored) }) // the next pass retries
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(loadInterval):
		}
	}
}
