package testenv

import (
	"fmt"
	"testing"
)

// ExpectBug marks a test as expected to fail because of the open bug id, which docs/known-issues.md describes.
// violation is the broken promise that the test observed. If it is nil, the bug did not show, and the test fails.
func ExpectBug(t testing.TB, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not show; if it is fixed, assert the correct behavior and remove it from docs/known-issues.md", id)
	}
	t.Logf("known bug %s: %v", id, violation)
}

// ExpectBugIf is ExpectBug for a violation that the test has observed if isShown.
func ExpectBugIf(t testing.TB, id string, isShown bool, format string, arguments ...any) {
	t.Helper()
	var violation error
	if isShown {
		violation = fmt.Errorf(format, arguments...)
	}
	ExpectBug(t, id, violation)
}
