package shell

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkChecks reports the CPU time of a command under plain bash and with its checks, taken alternately.
func BenchmarkChecks(b *testing.B) {
	for name, text := range map[string]string{
		"builtin": "true", "pipeline": "cat | wc -l; :", "no match": "cat | grep -c X; :", "substitution": "echo $(cat | wc -l)", "loop": "for i in {1..1000}; do x=$i; : $x; done",
	} {
		b.Run(name, func(b *testing.B) {
			command, err := Parse(text)
			require.NoError(b, err)
			var cpuTimes [2]time.Duration
			for b.Loop() {
				for index, arguments := range [][]string{{"bash", "-c", text}, command.BashArguments()} {
					process := exec.Command(arguments[0], arguments[1:]...)
					process.Env = []string{"PATH=/usr/bin:/bin", "LC_ALL=C", "SHELL=bash"}
					require.NoError(b, process.Run())
					cpuTimes[index] += process.ProcessState.UserTime() + process.ProcessState.SystemTime()
				}
			}
			b.ReportMetric(float64(cpuTimes[0].Microseconds())/float64(b.N), "plain-µs/op")
			b.ReportMetric(float64(cpuTimes[1].Microseconds())/float64(b.N), "checked-µs/op")
		})
	}
}
