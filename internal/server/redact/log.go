package redact

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
)

// NewLogHandler returns a handler that passes its records to next, without the values. The first attribute of a record with the
// key nameKey stays as it is: it is the name of a function, which is no secret, and by which readers select lines.
func NewLogHandler(next slog.Handler, nameKey string) slog.Handler { return logHandler{next, nameKey} }

type logHandler struct {
	slog.Handler
	exemptKey string // empty after its attribute
}

func (h logHandler) Handle(ctx context.Context, record slog.Record) error {
	redacted := slog.NewRecord(record.Time, record.Level, Text(record.Message), record.PC)
	for attribute := range record.Attrs {
		redacted.AddAttrs(h.redactUnlessExempt(attribute))
	}
	return h.Handler.Handle(ctx, redacted)
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	redacted := mapAttributes(attributes, h.redactUnlessExempt)
	return logHandler{h.Handler.WithAttrs(redacted), h.exemptKey}
}

func (h logHandler) WithGroup(name string) slog.Handler {
	return logHandler{Handler: h.Handler.WithGroup(Text(name))}
}

func (h *logHandler) redactUnlessExempt(attribute slog.Attr) slog.Attr {
	if h.exemptKey == "" || attribute.Key != h.exemptKey {
		return redactAttribute(attribute)
	}
	h.exemptKey = ""
	return attribute
}

func mapAttributes(attributes []slog.Attr, convert func(slog.Attr) slog.Attr) []slog.Attr {
	converted := make([]slog.Attr, len(attributes))
	for index, attribute := range attributes {
		converted[index] = convert(attribute)
	}
	return converted
}

// redactAttribute keeps the type of an attribute that shows no value in any format.
func redactAttribute(attribute slog.Attr) slog.Attr {
	if current.Load() == nil {
		return attribute
	}
	key, value := Text(attribute.Key), attribute.Value.Resolve()
	if value.Kind() == slog.KindGroup {
		return slog.GroupAttrs(key, mapAttributes(value.Group(), redactAttribute)...)
	}
	for _, text := range listFormattedTexts(value) {
		if redacted := Text(text); redacted != text {
			return slog.String(key, redacted)
		}
	}
	return slog.Attr{Key: key, Value: value}
}

// listFormattedTexts returns value as fmt and each handler of slog write it. They differ in whether they follow pointers, and in
// the methods of value that they call.
func listFormattedTexts(value slog.Value) []string {
	if value.Kind() != slog.KindAny {
		return []string{value.String()}
	}
	var asJSON, asText strings.Builder
	var record slog.Record
	record.AddAttrs(slog.Attr{Key: "value", Value: value})
	_ = slog.NewJSONHandler(&asJSON, nil).Handle(context.Background(), record) // a Builder does not fail
	_ = slog.NewTextHandler(&asText, nil).Handle(context.Background(), record)
	_, jsonValue, _ := strings.Cut(strings.TrimSuffix(asJSON.String(), "}\n"), `"value":`)
	_, textValue, _ := strings.Cut(strings.TrimSuffix(asText.String(), "\n"), "value=")
	return []string{fmt.Sprintf("%+v", value.Any()), jsonValue, textValue}
}
