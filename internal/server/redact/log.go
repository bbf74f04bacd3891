package redact

import (
	"context"
	"fmt"
	"log/slog"
)

// NewLogHandler returns a handler that passes its records to next, without the values.
func NewLogHandler(next slog.Handler) slog.Handler { return logHandler{next} }

type logHandler struct{ slog.Handler }

func (h logHandler) Handle(ctx context.Context, record slog.Record) error {
	redacted := slog.NewRecord(record.Time, record.Level, Text(record.Message), record.PC)
	record.Attrs(func(attribute slog.Attr) bool {
		redacted.AddAttrs(redactAttribute(attribute))
		return true
	})
	return h.Handler.Handle(ctx, redacted)
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.Handler.WithAttrs(redactAttributes(attributes))}
}

func (h logHandler) WithGroup(name string) slog.Handler { return logHandler{h.Handler.WithGroup(name)} }

func redactAttributes(attributes []slog.Attr) []slog.Attr {
	redacted := make([]slog.Attr, len(attributes))
	for index, attribute := range attributes {
		redacted[index] = redactAttribute(attribute)
	}
	return redacted
}

// redactAttribute keeps the type of an attribute that contains no value.
func redactAttribute(attribute slog.Attr) slog.Attr {
	if current.Load() == nil {
		return attribute
	}
	value := attribute.Value.Resolve()
	if value.Kind() == slog.KindGroup {
		return slog.GroupAttrs(attribute.Key, redactAttributes(value.Group())...)
	}
	text := fmt.Sprintf("%+v", value.Any())
	if content, isBytes := value.Any().([]byte); isBytes {
		text = string(content)
	}
	if redacted := Text(text); redacted != text {
		value = slog.StringValue(redacted)
	}
	return slog.Attr{Key: Text(attribute.Key), Value: value}
}
