package metadata

import (
	"errors"
	"fmt"
	"testing"

	"github.com/mobula-store/mobula/internal/counter"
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

func TestKnownBugSimultaneousSubmissionsShareNoProposal(t *testing.T) {
	const submissionCount, shardCount = 32, 2
	f, proposals := newFixture(t, shardCount, 0), counter.Get("served.metadata.Propose")
	earlierCount := proposals.Load()
	f.runConcurrently(submissionCount, func(number int) error {
		_, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: fmt.Sprint("snapshot-", number), Selectors: selectPrefix("input/")})
		return err
	})
	var violation error
	if count := proposals.Load() - earlierCount; count >= submissionCount*shardCount {
		violation = fmt.Errorf("%d submissions have made %d proposals to %d shards", submissionCount, count, shardCount)
	}
	testenv.ExpectBug(t, "N372", violation)
}
