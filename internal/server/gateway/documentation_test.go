package gateway

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/readset/readset/internal/protocol"
)

func readDocument(t *testing.T, name string) string {
	text, err := os.ReadFile("../../../docs/" + name)
	require.NoError(t, err)
	return string(text)
}

func TestDocumentedDeltaApplies(t *testing.T) {
	example := regexp.MustCompile("```\n(.*)\n(.*)\n```\n\nThe value at 200 is `(.*)`").FindStringSubmatch(readDocument(t, "protocol.md"))
	result, err := protocol.ParseResponse([]byte(example[1]))
	require.NoError(t, err)
	delta, err := protocol.ParseResponse([]byte(example[2]))
	require.NoError(t, err)
	value, err := protocol.ApplyDelta(nil, result.Value, delta.Splices)
	require.NoError(t, err)
	require.Equal(t, example[3], string(value))
}

func TestEveryErrorCodeIsDocumented(t *testing.T) {
	document := readDocument(t, "errors.md")
	for code, status := range statusByCode {
		retryable := map[bool]string{true: "yes", false: "no"}[code.IsRetryable()]
		require.Regexp(t, fmt.Sprintf("\\| `%s` \\| %d[^|]* \\| %s \\|", code, status, retryable), document)
	}
}
