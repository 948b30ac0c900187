package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOperationsOfSeveralRunsHaveATotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := new(Target).newReport("job")
		for _, prefix := range []string{"run_1_", "run_2_"} {
			scheduled := time.Now()
			time.Sleep(time.Second)
			report.recordRequest(scheduled, nil, prefix+"put")
			report.recordRequest(scheduled, errBacklog, prefix+"put")
			report.addUnprefixedOperations(prefix)
			time.Sleep(time.Minute)
		}
		_, err := report.computeSummaries()
		require.NoError(t, err)
		total := report.Operations["put"]
		require.NotNil(t, total)
		require.Equal(t, []any{int64(2), 2, 1.0}, []any{total.Count, total.ErrorCount, total.PerSecond})
		require.EqualValues(t, 1, report.Operations["run_1_put"].Count)
	})
}

func TestMeasuredPartBeginsAtTheStartTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := &Target{config: Config{StartTime: time.Now().Add(time.Minute)}, sites: []string{"east"}}
		report, load := target.newReport("write"), Load{Rate: 1, Warmup: 5 * time.Second, Duration: time.Second}
		require.NoError(t, target.waitForStart(t.Context(), "start", load.Warmup))
		require.NoError(t, target.runLoad(t.Context(), load, nil, report, "put", func(context.Context, int) (error, error) { return nil, nil }))
		require.Equal(t, target.config.StartTime, report.Operations["put"].start)
	})
}
