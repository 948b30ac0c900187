package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugRestoreOfVersion3ListsAWriteThatWasNeverStored(t *testing.T) {
	f := newFixtureOfVersion(t, format.Version3)
	require.Equal(t, metadatapb.Code_CODE_OK, f.sendPut(nil, 1, 1))
	require.NoError(t, PrepareBackup(testShard, f.batch, &metadatapb.Backup{}, nil))
	f.restartMachine()
	// No node has received the bytes.
	f.resolveStaged(1, metadatapb.Decision_DECISION_ABORT)
	testenv.ExpectBugIf(t, "N14", f.getCurrentSequence() == 1, "the key's current version is a write without bytes")
}
