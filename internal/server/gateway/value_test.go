package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/scheduler"
)

func TestDeltaOfAPatchTurnsTheSentTextIntoTheNormalizedResult(t *testing.T) {
	padding := strings.Repeat("x", 200)
	for _, scenario := range []struct {
		prefix, before, after string
		isDerived             bool
	}{
		{`["é",`, `"è"`, `"é\""`, true},
		{`["é",`, `1`, `1`, true},
		{`["é",`, `1`, "[\n2]", false},
		{`["é",`, `1`, "\"\xff\"", false},
		{"[\n0,", `1`, `2`, false},
	} {
		base := &scheduler.Result{Value: []byte(scenario.prefix + scenario.before + `,"` + padding + `"]`)}
		patched := &scheduler.Result{Value: []byte(scenario.prefix + scenario.after + `,"` + padding + `"]`)}
		start, sent := len(scenario.prefix), getEncodedValue(base)
		sent.EncodePatch(base, patched, []protocol.Edit{{BaseStart: start, BaseEnd: start + len(scenario.before), Start: start, End: start + len(scenario.after)}})
		require.Equal(t, scenario.isDerived, getEncodedValue(patched).findDelta(sent) != nil, scenario)
		received, err := protocol.ApplyDelta(nil, sent.text, getEncodedValue(patched).getDelta(sent))
		require.NoError(t, err)
		require.Equal(t, string(normalizeValue(patched.Value)), string(received))
	}
}
