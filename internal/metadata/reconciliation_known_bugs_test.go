package metadata

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugIdleReplicaStartsSeveralReconciliations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, start := &replica{reconciliationGate: credit.NewBudget(0).NewReconciliationGate()}, time.Now()
		for range 2 {
			_, err := local.acquireCredit(t.Context(), newScanCopiesQuery(true))
			require.NoError(t, err)
		}
		var violation error
		if time.Since(start) < credit.MaxWait {
			violation = errors.New("a second page has started before the cost of the first was known")
		}
		testenv.ExpectBug(t, "N371", violation)
	})
}
