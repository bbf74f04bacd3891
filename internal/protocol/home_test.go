package protocol_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/readset/readset/internal/protocol"
	"github.com/readset/readset/internal/server/value"
)

// The TypeScript client is tested with the same file.
func TestHomesMatchTheVectors(t *testing.T) {
	text, err := os.ReadFile("testdata/homes.json")
	require.NoError(t, err)
	var vectors struct {
		Rule  protocol.HomeRule
		Cases []struct {
			Args json.RawMessage
			Home string
		}
	}
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors.Cases)
	rules := protocol.HomeRules{"m:homed": vectors.Rule}
	for _, vector := range vectors.Cases {
		require.Equal(t, "id."+vector.Home, rules.AddHome("id", protocol.Call{Function: "m:homed", Arguments: vector.Args}))
		require.Equal(t, "id", rules.AddHome("id", protocol.Call{Function: "m:other", Arguments: vector.Args}))
	}
}

func TestHomeIsAPrefixOfTheRowKey(t *testing.T) {
	rules := protocol.HomeRules{"m:homed": {Prefix: "0307", Arguments: []string{"flag", "number", "text"}}}
	rapid.Check(t, func(t *rapid.T) {
		flag, number, text := rapid.Bool().Draw(t, "flag"), rapid.Float64().Draw(t, "number"), rapid.String().Draw(t, "text")
		arguments, err := json.Marshal(map[string]any{"flag": flag, "number": number, "text": text})
		require.NoError(t, err)
		_, home, err := protocol.ParseRequestID(rules.AddHome(protocol.NewRequestID(), protocol.Call{Function: "m:homed", Arguments: arguments}))
		require.NoError(t, err)
		key := value.NewString(text).AppendKey(value.NewNumber(number).AppendKey(value.NewBoolean(flag).AppendKey([]byte{3, 7})))
		require.Equal(t, key[:min(len(key), protocol.MaxHomeBytes)], home)
	})
}

func TestMalformedHomeIsRefused(t *testing.T) {
	for _, suffix := range []string{".", ".0", ".zz", ".03.03", "." + strings.Repeat("03", protocol.MaxHomeBytes+1)} {
		_, _, err := protocol.ParseRequestID(protocol.NewRequestID() + suffix)
		require.ErrorContains(t, err, "1 to 64 bytes in hexadecimal", suffix)
	}
}
