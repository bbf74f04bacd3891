package catalog_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/cluster/kv"
	"github.com/readset/readset/internal/server/catalog"
	"github.com/readset/readset/internal/server/catalog/catalogtest"
	"github.com/readset/readset/internal/server/schema"
)

// collectingStore refuses to read rows at a timestamp below bound.
type collectingStore struct {
	kv.Store
	bound kv.Timestamp
}

func (s *collectingStore) Read(at kv.Stamp, ranges []kv.ReadRange, timeout time.Duration) ([]kv.ReadResult, error) {
	if span := ranges[0].Span; !span.IsPoint() && bytes.HasPrefix(span.Start, schema.GetIndexPrefix(1)) && at.Timestamp < s.bound {
		return nil, kv.ErrSnapshotTooOld
	}
	return s.Store.Read(at, ranges, timeout)
}

func TestBackfillSkipsRowsThatAreInsertedAheadOfIt(t *testing.T) {
	for _, isSnapshotCollected := range []bool{false, true} {
		t.Run(fmt.Sprint("collected ", isSnapshotCollected), func(t *testing.T) {
			const rowCount = 2100
			c := newCluster(t)
			writer := c.startLoadedNode(rowCount)
			writer.Close()
			if !isSnapshotCollected {
				writer.MustCall(t, "items:put", `{"Rows":[{"id":1000000,"rate":1}]}`)
			}
			store := &collectingStore{Store: c.store}
			node := catalogtest.Start(t, catalog.Config{Store: store, LoadBundle: loadBundle})
			node.Close()
			nextID := rowCount
			_, err := node.Deploy(t.Context(), []byte("indexed"), catalog.DeployOptions{Report: func(progress catalog.Progress) {
				require.LessOrEqual(t, progress.RowCount, int64(rowCount+1))
				rows := make([]string, 100)
				for position := range rows {
					rows[position] = fmt.Sprintf(`{"id":%d,"rate":1}`, nextID+position)
				}
				nextID += len(rows)
				writer.MustCall(t, "items:put", `{"Rows":[`+strings.Join(rows, ",")+`]}`)
				if at, err := c.store.GetFreshStamp(catalogtest.Timeout); err == nil && isSnapshotCollected {
					store.bound = at.Timestamp
				}
			}})
			require.NoError(t, err)
			require.Equal(t, `"0"`, writer.MustCall(t, "items:compare", ""))
		})
	}
}

// schemaCode is a bundle with other tables.
type schemaCode struct {
	catalog.Code
	definition schema.Definition
}

func (c schemaCode) GetDefinition() schema.Definition { return c.definition }

func TestSchemaBeyondTheSizeOfAValueDeploysOrNamesItsLimit(t *testing.T) {
	c := newCluster(t)
	random := make([]byte, 2<<20)
	_, err := rand.NewChaCha8([32]byte{}).Read(random)
	require.NoError(t, err)
	literals := map[string]string{"repeated": strings.Repeat("a", kv.MaxValueBytes), "random": fmt.Sprintf("%x", random)}
	config := catalog.Config{Store: c.store, LoadBundle: func(bundle []byte) (catalog.Code, error) {
		code, err := loadBundle([]byte("empty"))
		field := schema.Field{Name: "kind", Validator: &schema.Validator{Type: schema.TypeLiteral, Value: literals[string(bundle)]}}
		return &schemaCode{code, schema.Definition{Tables: []schema.TableDefinition{{Name: "large", Fields: []schema.Field{field}}}}}, err
	}}
	require.ErrorContains(t, c.deploy(catalogtest.Start(t, config), "random"), "limit_exceeded: the schema")
	require.NoError(t, c.deploy(catalogtest.Start(t, config), "repeated"))
	current, err := catalog.ReadSchema(c.store)
	require.NoError(t, err)
	require.Equal(t, "large", current.Tables[0].Name)
}

func TestBackfillIsTakenOverWhileTimestampsStandStill(t *testing.T) {
	c := newCluster(t)
	c.mustDeployApp(bundles["plain"], false)
	c.interruptUpgrade(bundles["indexed"], 1)
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(t, err)
	c.store.Write(kv.Pair{
		Key:   append(binary.BigEndian.AppendUint64([]byte{kv.CatalogPrefix, 'v'}, at.CatalogVersion), 'p'),
		Value: fmt.Appendf(nil, `{"ownerId":1,"updateTime":%d}`, at.Timestamp+uint64(time.Hour.Microseconds())),
	})
	ctx, cancel := context.WithTimeout(t.Context(), catalogtest.Timeout)
	defer cancel()
	require.NoError(t, c.startGoNode(bundles["indexed"]).DeployGoApp(ctx, false))
}

// A restore writes all rows above the timestamps that its backup contains.
func TestBackfillContinuesAfterARestore(t *testing.T) {
	c := newCluster(t)
	old := c.mustDeployApp(bundles["plain"], false)
	before, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(t, err)
	old.MustCall(t, "items:put", `{"Rows":[{"id":1,"rate":1}]}`)
	c.interruptUpgrade(bundles["indexed"], 1)
	at, err := c.store.GetFreshStamp(catalogtest.Timeout)
	require.NoError(t, err)
	endKey := base64.StdEncoding.EncodeToString(schema.GetIndexPrefix(2))
	c.store.Write(kv.Pair{
		Key:   append(binary.BigEndian.AppendUint64([]byte{kv.CatalogPrefix, 'v'}, at.CatalogVersion), 'p'),
		Value: fmt.Appendf(nil, `{"ownerId":1,"endKey":%q,"snapshotTime":%d}`, endKey, before.Timestamp),
	})
	require.Equal(t, `"0"`, c.mustDeployApp(bundles["indexed"], false).MustCall(t, "items:compare", ""))
}
