package admission

import (
	"testing"
	"time"

	"github.com/mobula-store/mobula/internal/testenv"
)

// The clients never give up, and leave a backlog of 100,000.
func TestKnownBugLargeBacklogSustainsAnOverload(t *testing.T) {
	model := newQueueModel()
	model.refusalCost, model.retryDelay = 0.6, 25*time.Millisecond
	model.runLoad(10*time.Second, 20, 10)
	count := model.runLoad(10*time.Second, 6, 10).completedCount
	testenv.ExpectBugIf(t, "K24, K25", count < 10*6000, "%d requests complete in the 10 s after an overload, expected at least the %d that arrive", count, 10*6000)
}
