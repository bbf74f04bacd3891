package model

import (
	"flag"
	"strings"
	"testing"
)

var isLarge = flag.Bool("large", false, "also check the large bounds, which take minutes and up to 19 GiB per package")

// SkipUnlessLarge skips the test without the -large flag.
func SkipUnlessLarge(t *testing.T) {
	t.Helper()
	if !*isLarge {
		t.Skip("needs -large")
	}
}

// RequireSafe fails the test if a reachable state violates a property, or if none meets one of goals.
func RequireSafe[S comparable](t *testing.T, model Model[S], goals ...string) {
	t.Helper()
	result := Explore(model)
	if result.Violation != "" {
		t.Fatalf("violation of %q:\n%s", result.Violation, strings.Join(result.Trace, "\n"))
	}
	for _, goal := range goals {
		if !result.IsGoalMet[goal] {
			t.Errorf("no state meets the goal %q", goal)
		}
	}
	t.Logf("%d states, no violation", result.StateCount)
}

// RequireViolation fails the test unless the first violation found is of expected. It logs the trace.
func RequireViolation[S comparable](t *testing.T, model Model[S], expected Property) {
	t.Helper()
	result := Explore(model)
	trace := strings.Join(result.Trace, "\n")
	if result.Violation != expected {
		t.Fatalf("%d states, violation of %q, expected %q:\n%s", result.StateCount, result.Violation, expected, trace)
	}
	t.Logf("%d states, violation of %q in %d steps:\n%s", result.StateCount, expected, len(result.Trace), trace)
}
