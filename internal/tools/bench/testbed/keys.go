package testbed

import (
	"cmp"
	"fmt"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
	"github.com/readset/readset/internal/tools/bench/workload"
)

// keyEncoder maps the name of each index of the workload to the prefix of its storage keys.
type keyEncoder map[string][]byte

func loadKeyEncoder(store kv.Store, partitions []workload.KeyRange) (keyEncoder, error) {
	deployed, err := catalog.ReadSchema(store)
	if err != nil {
		return nil, fmt.Errorf("read the deployed schema: %w", err)
	}
	prefixes := keyEncoder{}
	for _, partition := range partitions {
		tableName, indexName := partition.SplitIndexName()
		table, err := deployed.FindTable(tableName)
		if err != nil {
			return nil, fmt.Errorf("the benchmark's app is not deployed: %w", err)
		}
		index, err := table.FindIndex(cmp.Or(indexName, schema.PrimaryIndexName))
		if err != nil {
			return nil, err
		}
		prefixes[partition.Index] = index.Prefix
	}
	return prefixes, nil
}

func (e keyEncoder) encodeRange(keyRange workload.KeyRange) kv.Span {
	encode := func(id string) []byte { return value.NewString(id).AppendKey(append([]byte{}, e[keyRange.Index]...)) }
	return kv.Span{Start: encode(keyRange.Start), End: encode(keyRange.End)}
}
