package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/readset/readset/internal/cluster/clusterversion"
	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/cluster/kvclient"
	"github.com/readset/readset/internal/cluster/wire"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/schema"
	"github.com/readset/readset/internal/server/value"
)

// splitFlags are the ways to name split keys, besides a region id.
type splitFlags struct {
	hexKeys              []string
	tableName, indexName string
	positions            []string
}

func newRegionSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split {REGION | --table TABLE [--index INDEX] [--at JSON]... | --key HEX}",
		Short: "Split a region in the middle of its data, or at given rows or keys",
		Args:  cobra.MaximumNArgs(1),
	}
	var flags splitFlags
	command.Flags().StringSliceVar(&flags.hexKeys, "key", nil, "hexadecimal keys at which to start new regions")
	command.Flags().StringVar(&flags.tableName, "table", "", "table to split, at its start unless --at is given")
	command.Flags().StringVar(&flags.indexName, "index", "primary", "index of --table")
	command.Flags().StringArrayVar(&flags.positions, "at", nil, "JSON value of the index's first field, or an array of its first fields")
	return makeAdminCommand(command, 5*time.Minute, func(session *adminSession, arguments []string) error {
		keys, err := flags.listKeys(session, arguments)
		if err != nil {
			return err
		}
		if err := kvclient.CheckSplitKeys(keys); err != nil {
			return err
		}
		if err := session.checkManualSplitsAreKept(); err != nil {
			return err
		}
		if err := session.SplitRegions(keys, session.getRemainingTimeout()); err != nil {
			return err
		}
		for _, key := range keys {
			session.printLine("A region starts at key %x.", key)
		}
		return nil
	})
}

// checkManualSplitsAreKept fails while replicas do not record that a split is manual, since placement would merge its regions later.
func (s *adminSession) checkManualSplitsAreKept() error {
	status, err := s.GetStatus(s.getRemainingTimeout())
	if version := status.GetInfo().GetClusterVersion(); err == nil && version < clusterversion.Merges {
		return fmt.Errorf("a manual split needs cluster version %d, and the cluster has version %d; finish the upgrade first", clusterversion.Merges, version)
	}
	return err
}

func (f *splitFlags) listKeys(session *adminSession, arguments []string) ([][]byte, error) {
	hasTable := f.tableName != "" || len(f.positions) > 0 || session.command.Flags().Changed("index")
	switch hasRegion, hasKeys := len(arguments) > 0, len(f.hexKeys) > 0; {
	case hasRegion && !hasKeys && !hasTable:
		status, region, err := session.getRegion(arguments[0])
		if err != nil {
			return nil, err
		}
		if key := kvclient.FindRegion(status, region.Id).MiddleKey; len(key) > 0 { // a scan of so large a region would take long
			return [][]byte{key}, nil
		}
		key, err := session.findMiddleKey(region)
		return [][]byte{key}, err
	case hasKeys && !hasRegion && !hasTable:
		return convertAll("--key", f.hexKeys, hex.DecodeString)
	case f.tableName != "" && !hasRegion && !hasKeys:
		return f.listIndexKeys(session)
	}
	return nil, errors.New("give one of a region id, --table and --key")
}

func (f *splitFlags) listIndexKeys(session *adminSession) ([][]byte, error) {
	tables, err := catalog.ReadSchema(session)
	if err != nil {
		return nil, err
	}
	table, err := tables.FindTable(f.tableName)
	if err != nil {
		return nil, err
	}
	index, err := table.FindIndex(f.indexName)
	if err != nil {
		return nil, err
	}
	if len(f.positions) == 0 {
		return [][]byte{index.Prefix}, nil
	}
	return convertAll("--at", f.positions, func(text string) ([]byte, error) { return encodeIndexPosition(index, text) })
}

func convertAll(flagName string, texts []string, convert func(string) ([]byte, error)) ([][]byte, error) {
	keys := make([][]byte, len(texts))
	for index, text := range texts {
		var err error
		if keys[index], err = convert(text); err != nil {
			return nil, fmt.Errorf("%s %q: %w", flagName, text, err)
		}
	}
	return keys, nil
}

func encodeIndexPosition(index *schema.Index, text string) ([]byte, error) {
	tree, err := value.ParseTree([]byte(text))
	if err != nil {
		return nil, fmt.Errorf("expected JSON, in which a string has double quotes: %w", err)
	}
	fields, isArray := tree.([]value.Tree)
	if !isArray {
		fields = []value.Tree{tree}
	}
	if len(fields) > len(index.Fields) {
		return nil, fmt.Errorf("index %s has only %d fields", index.Name, len(index.Fields))
	}
	key := slices.Clone(index.Prefix)
	for position, field := range fields {
		converted, column := value.ConvertTree(field), index.Fields[position]
		if converted.Kind == value.Composite || !column.Kinds.Has(converted.Kind) {
			return nil, fmt.Errorf("field %s cannot be %v", column.Name, converted.Kind)
		}
		key = converted.AppendKey(key)
	}
	return key, nil
}

// findMiddleKey scans a region from both ends, always on the side that has seen fewer bytes, until
// the scans meet. Its memory does not grow with the region.
func (s *adminSession) findMiddleKey(region *wire.Region) ([]byte, error) {
	if region.Id == wire.SystemRegionID {
		return nil, errors.New("the system region holds no keys, and cannot be split")
	}
	stamp, err := s.GetFreshStamp(s.timeout)
	if err != nil {
		return nil, err
	}
	var middleKey []byte
	span, leftBytes, rightBytes, pairCount := region.GetSpan(), 0, 0, 0
	for {
		// Batches grow with what has been seen, which keeps the halves within a few percent.
		readRange := kv.ReadRange{Span: span, Reverse: rightBytes < leftBytes, Limit: 1 + pairCount/32}
		results, err := s.Read(stamp, []kv.ReadRange{readRange}, s.timeout)
		if err != nil {
			return nil, err
		}
		result := results[0]
		for _, pair := range result.Pairs {
			if pairCount++; readRange.Reverse {
				rightBytes, middleKey = rightBytes+len(pair.Key)+len(pair.Value), pair.Key
			} else {
				leftBytes += len(pair.Key) + len(pair.Value)
			}
		}
		switch {
		case result.ResumeKey == nil && middleKey == nil:
			return nil, fmt.Errorf("region %d holds fewer than two keys: choose one with --key", region.Id)
		case result.ResumeKey == nil:
			return middleKey, nil
		case readRange.Reverse:
			span.End = result.ResumeKey
		default:
			span.Start = result.ResumeKey
		}
	}
}
