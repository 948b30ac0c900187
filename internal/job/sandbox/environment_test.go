package sandbox

import "testing"

func TestJavaHeapPercentageHasADecimalPoint(t *testing.T) {
	t.Parallel()
	newFixture(t, Config{}).newSandbox(Spec{}).requireOutput(`grep -o 'MaxRAMPercentage=[^ ]*' <<<"$JAVA_TOOL_OPTIONS"`, "MaxRAMPercentage=75.0\n")
}
