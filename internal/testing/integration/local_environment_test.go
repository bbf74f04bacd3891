package integration

import (
	"testing"

	"github.com/readset/readset/internal/tools/localcluster"
)

func TestLocalClusterIgnoresTheVariablesOfAnotherCluster(t *testing.T) {
	t.Setenv("READSET_CERTS_DIR", t.TempDir())
	t.Setenv("READSET_ADVERTISE", "127.0.0.1:1")
	startCluster(t, localcluster.Options{StorageNodeCount: 1, ServerCount: 1}).putValues(map[string]string{"a": "1"})
}
