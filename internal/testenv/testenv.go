// Package testenv decides what a test does when its machine lacks something, or when it shows a known bug.
package testenv

import (
	"os"
	"testing"
)

// SkipUnlessRequired skips the test for the given reason. With MOBULA_REQUIRE_TOOLS, which CI sets, it fails the test.
func SkipUnlessRequired(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("MOBULA_REQUIRE_TOOLS") != "" {
		t.Fatalf("MOBULA_REQUIRE_TOOLS is set, and "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}
