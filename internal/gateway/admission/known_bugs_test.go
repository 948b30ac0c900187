package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/mobula-store/mobula/internal/testenv"
)

// The load takes 90% of the capacity, and a refusal costs a fifth of a write.
func TestKnownBugRetriesSustainAnOverloadNearCapacity(t *testing.T) {
	model := newQueueModel()
	model.refusalCost, model.retryDelay = 0.2, 25*time.Millisecond
	model.runLoad(time.Second, 9, 10)
	model.runLoad(5*time.Second, 9, 7)
	model.runLoad(10*time.Second, 9, 10)
	var violation error
	if count := model.runLoad(time.Second, 9, 10).refusedCount; count > 0 {
		violation = fmt.Errorf("%d requests a second are refused 10 s after the capacity has returned, expected 0", count)
	}
	testenv.ExpectBug(t, "K24, K25", violation)
}
