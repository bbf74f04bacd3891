package integration

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/tools/localcluster"
)

// This file is shared by the tests of feature fixtures and by their writer, which is compiled with the code of a release.

const (
	featuresDirectory    = releaseDirectory + "/features"
	featuresAppDirectory = featuresDirectory + "/app"
	featuresVariablesKey = "the key of the fixture's variables"
	featuresVariable     = "value-of-SMS_KEY"
)

// featuresHistory is history.json of a feature fixture.
type featuresHistory struct {
	KillTime time.Time
	// States has one entry for each revision, from 1. The archive has all of them, and a full backup after the second.
	States []featuresState
}

type featuresState struct {
	Timestamp uint64
	Indexes   json.RawMessage // the result of loads:readIndexes
}

// runServerCommand runs a command against the first server, as the admin.
func runServerCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) (string, error) {
	return runCommand(t, append(arguments, "--url", cluster.Servers[0].URL, "--admin-token-file", cluster.GetPath(localcluster.AdminTokenFile))...)
}

func (s *syncSocket) requireQuery(t *testing.T, function string, arguments object) *releaseReply {
	reply, _, err := s.call(object{"type": "query", "function": function, "args": arguments})
	require.NoError(t, err)
	require.Nil(t, reply.Error)
	return reply
}
