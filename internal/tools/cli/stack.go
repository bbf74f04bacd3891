package cli

import (
	"context"
	"io"
	"log/slog"
	"strconv"
	"strings"

	"github.com/readset/readset/internal/server/function"
)

// stackPrinter is a text log handler for development. It prints the stack of a function's error
// as indented lines below the entry, where the plain handler would quote it on one line.
type stackPrinter struct {
	slog.Handler
	output io.Writer
}

func (p stackPrinter) Handle(ctx context.Context, record slog.Record) error {
	var stack strings.Builder
	entry := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	record.Attrs(func(attribute slog.Attr) bool {
		if attribute.Key != function.DetailKey {
			entry.AddAttrs(attribute)
			return true
		}
		for line := range strings.Lines(attribute.Value.String()) {
			stack.WriteString("  " + strings.Map(replaceControlCharacter, strings.TrimSuffix(line, "\n")) + "\n")
		}
		return true
	})
	if err := p.Handler.Handle(ctx, entry); err != nil {
		return err
	}
	_, err := io.WriteString(p.output, stack.String())
	return err
}

// replaceControlCharacter keeps a caller's text in an error message from driving the terminal.
func replaceControlCharacter(character rune) rune {
	if strconv.IsPrint(character) {
		return character
	}
	return ' '
}
