package simulation

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/readset/readset/internal/testing/simulation/network"
)

// newLogger returns a logger that shows virtual time.
func (w *world) newLogger(processName string) *slog.Logger {
	if w.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, w.formatTime())
		}
		return attribute
	}
	handler := slog.NewTextHandler(w.options.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime})
	return slog.New(handler).With("process", processName)
}

func (w *world) formatTime() string { return fmt.Sprintf("%010.6f", w.PeekTime().Seconds()) }

func (w *world) trace(format string, arguments ...any) {
	if w.options.IsTracing {
		fmt.Fprintf(w.options.Log, "time=%s %s\n", w.formatTime(), fmt.Sprintf(format, arguments...))
	}
}

// tracePacket logs packets as they are sent, whether or not they will arrive.
func (w *world) tracePacket(packet network.Packet) network.Verdict {
	route := packet.From + " > " + packet.To
	if envelope := packet.Envelope; envelope.Source != "" || envelope.Destination != "" {
		route += " (relayed for " + envelope.Source + envelope.Destination + ")"
	}
	for _, message := range packet.Envelope.Messages {
		w.trace("%s %v", route, message)
	}
	return network.Verdict{}
}

func (w *world) describeStatus() string {
	var text strings.Builder
	for _, store := range w.status.GetStores() {
		fmt.Fprintf(&text, "store %v\n", store)
	}
	for _, region := range w.status.GetRegions() {
		fmt.Fprintf(&text, "region %v\n", region)
	}
	return text.String()
}
