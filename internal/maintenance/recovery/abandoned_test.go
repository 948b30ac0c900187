package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

func TestRetentionStepOfAnInterruptedBackup(t *testing.T) {
	begun, indexed := &metadatapb.Backup{}, &metadatapb.Backup{Index: 5}
	finished, exceeded := &metadatapb.Backup{Index: 5, IsFinished: true}, &metadatapb.Backup{Index: 5, HasExceededLimit: true}
	for name, scenario := range map[string]struct {
		parts    []*metadatapb.Backup
		age      time.Duration
		expected retentionStep
	}{
		"beginning":            {[]*metadatapb.Backup{begun, indexed}, beginTimeout, stepNone},
		"never indexed":        {[]*metadatapb.Backup{begun, indexed}, beginTimeout + 1, stepExpire},
		"partly released":      {[]*metadatapb.Backup{indexed}, beginTimeout + 1, stepExpire},
		"transferring":         {[]*metadatapb.Backup{indexed, indexed}, shard.MaxBackupDuration, stepNone},
		"never finished":       {[]*metadatapb.Backup{indexed, indexed}, shard.MaxBackupDuration + 1, stepExpire},
		"partly ended":         {[]*metadatapb.Backup{indexed, exceeded}, 0, stepEndAtLimit},
		"unfinished and ended": {[]*metadatapb.Backup{exceeded, exceeded}, 0, stepExpire},
		"partly finished":      {[]*metadatapb.Backup{finished, indexed}, 0, stepFinish},
		"old":                  {[]*metadatapb.Backup{finished, finished}, 2 * shard.MaxBackupDuration, stepNone},
		"old and partial":      {[]*metadatapb.Backup{finished}, 2 * shard.MaxBackupDuration, stepNone},
	} {
		total := sumBackups([]*metadatapb.RecoveryState{{Backups: scenario.parts}})[0]
		require.Equal(t, scenario.expected, planRetentionStep(total, 2, scenario.age), name)
	}
}
