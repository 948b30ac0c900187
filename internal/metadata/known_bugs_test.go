package metadata

import (
	"errors"
	"testing"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugFirstPageOfAReconciliationTakesNoCredit(t *testing.T) {
	var violation error
	if !classifyQuery(&metadatapb.Query{Operation: &metadatapb.Query_ScanCopies{ScanCopies: uint32(firstNode)}}).MayWait() {
		violation = errors.New("a scan of a node's copies is admitted as a user's request")
	}
	testenv.ExpectBug(t, "N371", violation)
}
