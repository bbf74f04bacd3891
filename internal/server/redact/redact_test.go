package redact

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesAreRedacted(t *testing.T) {
	for _, value := range []string{"secret", "secret-longer", "a \"b\"\n<c>", "1234567", "false", `","b":"`} {
		AddValue(value)
	}
	require.Equal(t, "[redacted] [redacted]x false", Text("secret-longer secretx false"))
	require.Equal(t, "[redacted] [redacted] [redacted]", Text(`a \"b\"\n<c> a+%22b%22%0A%3Cc%3E a%20%22b%22%0A%3Cc%3E`))
	require.Equal(t, `{"[redacted]": [1.50, "0.[redacted]", "x[redacted]"], "a":"","b":"\u00e9"}`,
		string(JSON([]byte(`{"secret": [1.50, 0.1234567, "xa \"b\"\n\u003cc>"], "a":"","b":"\u00e9"}`))))
	require.Nil(t, JSON(nil))

	var output strings.Builder
	logger := slog.New(NewLogHandler(slog.NewJSONHandler(&output, nil))).With("early", "secret").WithGroup("group")
	logger.Info("a secret", "error", errors.New("the secret"), "bytes", []byte("secret"), slog.Group("inner", "fields", struct{ Key string }{"secret"}), "count", 7)
	require.NotContains(t, output.String(), "secret")
	require.Equal(t, 5, strings.Count(output.String(), Placeholder))
	require.Contains(t, output.String(), `"count":7`)
}
