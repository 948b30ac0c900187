package maintenance_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// beginBackup returns the ID of a backup that nobody finishes.
func (f *fixture) beginBackup(invocationID string, attemptNumber int, maxRetainedBytes int64) string {
	request := (&http.Request{Header: http.Header{
		"Amz-Sdk-Invocation-Id": {invocationID}, "Amz-Sdk-Request": {"attempt=" + strconv.Itoa(attemptNumber)},
	}}).WithContext(f.ctx)
	ctx := new(invocation.Attempt).Begin(request, time.Now())
	backup, err := recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).BeginBackup(ctx, &maxRetainedBytes)
	require.NoError(f.t, err)
	return backup.ID
}

func (f *fixture) waitForBackupStates(expected map[string]string) {
	f.t.Helper()
	f.waitUntil(func(c *assert.CollectT) {
		states := map[string]string{}
		for _, backup := range f.readRecoveryStatus(c).Backups {
			states[backup.ID] = backup.State
		}
		assert.Equal(c, expected, states)
	})
}

func TestInterruptedBackupsEndByThemselvesAndSpareTheFinishedOne(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 2}, maintenance.Config{})
	finished := f.beginBackup("finished", 1, 1500)
	require.NoError(t, recovery.NewService(f.objects, nil).FinishBackup(f.ctx, finished))
	f.putObject("later", generateBytes(1, 2000))

	// A late first attempt must not release its resend.
	f.beginBackup("resent", 1, 1<<20)
	resent, late := f.beginBackup("resent", 2, 1<<20), f.beginBackup("resent", 1, 1500)
	f.waitForBackupStates(map[string]string{finished: api.BackupComplete, resent: api.BackupUnfinished, late: api.BackupUnfinished})

	f.deleteAllObjects()
	f.waitForBackupStates(map[string]string{finished: api.BackupComplete, resent: api.BackupUnfinished})

	id, err := strconv.ParseUint(resent, 16, 64)
	require.NoError(t, err)
	finish := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_FinishBackup{FinishBackup: id}}
	require.NoError(t, f.objects.Metadata.ChangeRecovery(f.ctx, 0, finish))
	f.waitForBackupStates(map[string]string{resent: api.BackupComplete})
}
