package redact

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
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
	logger := slog.New(NewLogHandler(slog.NewJSONHandler(&output, nil), "function")).With("early", "secret").WithGroup("group")
	logger.Info("a secret", "error", errors.New("the secret"), "bytes", []byte("secret"), slog.Group("inner", "fields", struct{ Key string }{"secret"}), "count", 7)
	require.NotContains(t, output.String(), "secret")
	require.Equal(t, 5, strings.Count(output.String(), Placeholder))
	require.Contains(t, output.String(), `"count":7`)
}

func TestValueIsRedactedWhicheverCharactersAreEscaped(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		characters := rapid.SliceOfN(rapid.SampledFrom(strings.Split("a!*~ +/=@&<'\"\\\n\x01%é\u2028😀", "")), 1, 8).Draw(t, "characters")
		value := "Zq7" + strings.Join(characters, "") + "kW9"
		AddValue(value)
		var partlyEscaped strings.Builder
		for _, character := range value {
			if character != '%' && rapid.Bool().Draw(t, "isLiteral") {
				partlyEscaped.WriteRune(character)
				continue
			}
			for _, code := range []byte(string(character)) {
				fmt.Fprintf(&partlyEscaped, rapid.SampledFrom([]string{"%%%02X", "%%%02x"}).Draw(t, "format"), code)
			}
		}
		for _, form := range []string{value, partlyEscaped.String(), url.QueryEscape(value), url.PathEscape(value), url.User(value).String()} {
			require.Equal(t, "(%20[redacted]\\n)", Text("(%20"+form+"\\n)"), form)
			inJSON, _ := json.Marshal(form)
			require.Equal(t, `"[redacted]"`, Text(string(inJSON)), form)
			require.Equal(t, `"[redacted]"`, Text(strconv.QuoteToASCII(form)), form)
			require.Equal(t, `"\"[redacted]\""`, Text(strconv.Quote(string(inJSON))), form)
		}
	})
	AddValue("ab/cd 😀%41")
	require.Equal(t, "[redacted] [redacted] %4 \\", Text(`ab\/cd \ud83d\ude00%41 ab/cd%20%F0%9F%98%80%41 %4 \`))
}

func TestEncodedValueIsRedactedAfterTheStartOfAnEscape(t *testing.T) {
	AddValue("4fSecret/Key==")
	AddValue("new\"Secret")
	require.Equal(t, `%[redacted] %4[redacted] \[redacted]`, Text(`%4fSecret%2FKey%3D%3D %44fSecret%2FKey%3D%3D \new\"Secret`))
}

func TestAbbreviationRemovesAValueThatItCuts(t *testing.T) {
	value := `QQ"Q"QQQ`
	AddValue(value)
	for _, form := range []string{value, url.QueryEscape(strconv.Quote(strconv.Quote(value)))} {
		text := strings.Repeat("-", 1000) + form + strings.Repeat("-", 1000)
		for byteCount := 1000; byteCount <= 1000+len(form); byteCount++ {
			require.NotContains(t, Abbreviate(text, byteCount, 0), "Q")
			require.NotContains(t, Abbreviate(text, 0, byteCount), "Q")
		}
	}
	require.Equal(t, "a [redacted]...[redacted] c", Abbreviate("a "+value+" b "+value+" c", 4, 4))
	require.Equal(t, "a [redacted]", Abbreviate("a "+value, 5, 5))
}

func TestMalformedEscapesCostNoAllocations(t *testing.T) {
	AddValue("malformed-escapes")
	text := "%252541" + strings.Repeat(`\`, 8) + strings.Repeat(`\u%zz\ud83d`, 1000)
	require.Less(t, testing.AllocsPerRun(1, func() { Text(text) }), 100.0)
}

type textSecret struct{ text *string }

func (s textSecret) MarshalText() ([]byte, error) { return []byte(*s.text), nil }
func (s textSecret) MarshalJSON() ([]byte, error) { return []byte("null"), nil }

func TestAttributeIsRedactedInEveryFormat(t *testing.T) {
	value := "Xk7<hT2>"
	AddValue(value)
	var output strings.Builder
	for _, next := range []slog.Handler{slog.NewJSONHandler(&output, nil), slog.NewTextHandler(&output, nil)} {
		for _, attribute := range []any{&value, json.RawMessage(strconv.Quote(value)), struct{ Key *string }{&value}, textSecret{&value}} {
			output.Reset()
			slog.New(NewLogHandler(next, "function")).Info("line", "key", attribute, "nil", (*textSecret)(nil))
			require.NotContains(t, output.String(), "hT2")
			require.Contains(t, output.String(), Placeholder)
		}
	}
}

func TestNameOfTheFunctionIsNotRedacted(t *testing.T) {
	AddValue("billing")
	var output strings.Builder
	logger := slog.New(NewLogHandler(slog.NewTextHandler(&output, nil), "function"))
	logger.Info("line", "function", "billing:charge", "function", "billing")
	logger.With("function", "billing:charge").Info("line", "function", "billing")
	require.Equal(t, 2, strings.Count(output.String(), "function=billing:charge function=[redacted]\n"), output.String())
}

func TestValueIsRedactedWithoutTheWhitespaceThatAURLLoses(t *testing.T) {
	AddValue("first-line\r\nsecond-line\n")
	AddValue(" padded-token ")
	require.Equal(t, "?key=[redacted]&token=[redacted]", Text("?key=first-linesecond-line&token=padded-token"))
}
