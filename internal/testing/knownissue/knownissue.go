// Package knownissue marks a test of an open bug as expected to fail.
package knownissue

import "testing"

// ExpectFailure requires that violation is not nil. violation is the result of checking the promise that the
// known issue breaks, so the test fails once the bug is fixed. A test's setup must fail through t instead.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur: make this an ordinary test, and remove its row from docs/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}
