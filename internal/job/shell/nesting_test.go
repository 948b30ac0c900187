package shell

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func nestText(opener, innermost, closer string, depth int) string {
	return strings.Repeat(opener, depth) + innermost + strings.Repeat(closer, depth)
}

// The test measures the whole process, so it is not parallel.
func TestParsingTakesBoundedMemory(t *testing.T) {
	const maxStackBytes, maxAllocatedBytes = 32 << 20, 128 << 20
	longPipeline := strings.Repeat("a|", 400) + "a; echo $PIPESTATUS;"
	for name, test := range map[string]struct{ command, expected string }{
		"open parentheses":   {strings.Repeat("(", 65000), "nested too deeply"},
		"subshells":          {nestText("( ", "a", ")", 20000), "nested too deeply"},
		"groups":             {nestText("{ ", "a", ";}", 16000), "nested too deeply"},
		"substitutions":      {nestText("$(", "a", ")", 20000), "nested too deeply"},
		"defaults":           {nestText("${a-", "a", "}", 13000), "nested too deeply"},
		"arithmetic":         {"((" + nestText("(", "1", ")", 30000) + "))", "nested too deeply"},
		"negations":          {"((" + strings.Repeat("!", 65000) + "1))", "nested too deeply"},
		"conditions":         {"[[ " + strings.Repeat("! ", 32000) + "a ]]", "nested too deeply"},
		"pipeline":           {strings.Repeat("a|", 32000) + "a", "nested too deeply"},
		"list":               {strings.Repeat("a&&", 21000) + "a", "nested too deeply"},
		"continued comment":  {"#\\\n" + strings.Repeat("(", 65000), "nested too deeply"},
		"restored statuses":  {"f() { :; };" + longPipeline + strings.Repeat("(a);", 100), "too many statements"},
		"nested restoration": {"f() { :; };" + longPipeline + nestText("( ", "a", ")", 100), "too many statements"},
	} {
		var before, after runtime.MemStats
		var err error
		runtime.GC()
		runtime.ReadMemStats(&before)
		done := make(chan struct{})
		go func() {
			defer close(done)
			err = Validate(test.command)
			runtime.ReadMemStats(&after)
		}()
		<-done
		require.ErrorContains(t, err, test.expected, name)
		require.Less(t, after.StackInuse, before.StackInuse+maxStackBytes, name)
		require.Less(t, after.TotalAlloc, before.TotalAlloc+maxAllocatedBytes, name)
	}
}

func TestOrdinaryNestingIsAccepted(t *testing.T) {
	for _, command := range []string{
		nestText("( ", "a", ")", 200), nestText(`a "$(`, "a", `)"`, 100), "((" + nestText("(", "1", ")", 900) + "))",
		strings.Repeat("a|", 400) + "a", strings.Repeat("a && ", 400) + "a", "if a; then b; " + strings.Repeat("elif a; then b; ", 900) + "fi",
	} {
		require.NoError(t, Validate(command))
	}
}
