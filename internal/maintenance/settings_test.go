package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func (f *fixture) setSetting(t *testing.T, name, value string) {
	require.NoError(t, f.objects.Member.SetSetting(f.ctx, &clusterpb.OperatorSetting{Name: name, Value: value}))
}

// At the first bandwidth, the repair would take days.
func TestSettingsApplyToARepairInProgress(t *testing.T) {
	const victim = "west-storage-1"
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{})
	f.putObjects("key", 100)
	initialCount := f.countReferences(t, victim)
	f.setSetting(t, api.RepairBandwidthSetting, "1")
	f.KillNode(victim)
	f.setSetting(t, api.RepairDelaySetting, "1s")
	f.waitUntil(func(c *assert.CollectT) { assert.Less(c, f.countReferences(t, victim), initialCount) })
	require.Positive(t, f.countReferences(t, victim))
	f.setSetting(t, api.RepairBandwidthSetting, "1GB")
	f.waitForCopies(oneCopyPerSite)
}

func TestFlagOverridesSetting(t *testing.T) {
	const victim = "west-storage-1"
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{RepairDelay: time.Second})
	f.putObjects("key", 20)
	f.setSetting(t, api.RepairDelaySetting, "2d")
	f.KillNode(victim)
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.countReferences(t, victim)) })
}
