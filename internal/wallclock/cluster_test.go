package wallclock_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// This test has a process of its own, because it changes the time of all nodes in it.
func TestGatewayWithASlowClockDatesVersionsByTheReplicas(t *testing.T) {
	const offset = time.Hour
	running := nodetest.New(t, nodetest.Options{ShardCount: 1, Configure: func(config *node.Config) {
		config.Maintenance.GetTime = func() time.Time { return time.Now().Add(offset) }
	}})
	gateway := running.GetGateway(clustertest.East)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		maintenance.FollowClocks(ctx, gateway.Member, clustertest.NewLogger("gateway"))
	}()
	bucket, err := gateway.Objects.CreateBucket(ctx, "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		writer := gateway.Objects.NewWriter(ctx, bucket, "key", object.WriteOptions{})
		defer writer.Close()
		version, err := writer.CommitObject(nil, nil)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(offset), time.UnixMilli(version.ModifiedUnixMs), time.Minute)
	}, clustertest.Timeout, 50*time.Millisecond)
	response, err := http.Get(running.EastURL + node.HealthPath)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	date, err := http.ParseTime(response.Header.Get("Date"))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(offset), date, time.Minute)
}

func TestGatewayDatesNoWriteBeforeItsFirstReading(t *testing.T) {
	const offset = 10 * time.Minute
	now := time.Now()
	wallclock.SetBounds(wait.ReadBootClock(), now, now)
	running := nodetest.New(t, nodetest.Options{ShardCount: 1, Configure: func(config *node.Config) {
		config.Maintenance.GetTime = func() time.Time { return time.Now().Add(offset) }
	}})
	east, err := client.New(client.Config{Endpoints: []string{running.EastURL}, AccessKey: running.AccessKey, SecretKey: running.SecretKey})
	require.NoError(t, err)
	defer east.Close()
	require.NoError(t, east.CreateBucket(t.Context(), "bucket"))

	wallclock.ExpectBounds(time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	follower.Go(func() {
		time.Sleep(time.Second) // A write that did not wait would end meanwhile.
		maintenance.FollowClocks(ctx, running.GetGateway(clustertest.East).Member, clustertest.NewLogger("gateway"))
	})
	_, err = east.PutObject(ctx, "bucket", "key", []byte("data"), client.PutOptions{})
	require.NoError(t, err)
	_, info, err := east.GetObject(ctx, "bucket", "key")
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(offset), info.ModifiedAt, offset/2)
}

// startFollowerWithoutWest returns after the first reading of a gateway that can reach three replicas.
func startFollowerWithoutWest(t *testing.T, configure func(*node.Config)) {
	t.Cleanup(wallclock.ClearBounds)
	wallclock.ClearBounds()
	running := nodetest.New(t, nodetest.Options{ShardCount: 1, Configure: configure})
	for _, name := range running.ListNodeNames() {
		if strings.HasPrefix(name, clustertest.West) {
			running.KillNode(name)
		}
	}
	var follower sync.WaitGroup
	t.Cleanup(follower.Wait)
	wallclock.ExpectBounds(clustertest.Timeout)
	follower.Go(func() {
		maintenance.FollowClocks(t.Context(), running.GetGateway(clustertest.East).Member, clustertest.NewLogger("gateway"))
	})
	require.NoError(t, wallclock.WaitForBounds(t.Context()))
}

// The local clock and that of one replica are an hour behind. The other two have run since before the loss of west.
func TestStartDuringASiteLossIgnoresAWrongLocalClock(t *testing.T) {
	const offset = time.Hour
	startFollowerWithoutWest(t, func(config *node.Config) {
		if config.Name != "east-metadata-1" {
			config.Maintenance.GetTime = func() time.Time { return time.Now().Add(offset) }
			config.Maintenance.GetAgreedTime = func() (time.Time, bool) { return time.Now().Add(offset), true }
		}
	})
	require.WithinDuration(t, time.Now().Add(offset), wallclock.Now(), offset/2)
}

func TestMaintenanceAndBackupAreDatedByTheCorrectedClock(t *testing.T) {
	const offset = 10 * time.Minute
	t.Cleanup(wallclock.ClearBounds)
	wallclock.ClearBounds()
	running := nodetest.New(t, nodetest.Options{ShardCount: 1})
	east, err := client.New(client.Config{Endpoints: []string{running.EastURL}, AccessKey: running.AccessKey, SecretKey: running.SecretKey})
	require.NoError(t, err)
	defer east.Close()
	now := time.Now()
	wallclock.SetBounds(wait.ReadBootClock(), now.Add(offset), now.Add(offset))

	backup, err := east.BackUpMetadata(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.WithinDuration(t, now.Add(offset), backup.Time, offset/2)

	member := running.GetGateway(clustertest.East).Member
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := east.SetMaintenance(t.Context(), api.MaintenanceRequest{Nodes: []string{"west-gateway-1"}, DurationSeconds: time.Hour.Seconds()})
		assert.NoError(c, err)
	}, clustertest.Timeout, 50*time.Millisecond)
	ids := member.GetMap().ListNodesInMaintenance()
	require.Len(t, ids, 1)
	require.WithinDuration(t, now.Add(offset+time.Hour), time.UnixMilli(member.GetMap().GetNode(ids[0]).MaintenanceUntilUnixMs), offset/2)

	wallclock.SetBounds(wait.ReadBootClock(), now.Add(2*time.Hour), now.Add(2*time.Hour))
	require.Eventually(t, func() bool { return len(member.GetMap().ListNodesInMaintenance()) == 0 }, clustertest.Timeout, 50*time.Millisecond)
}

// One replica's clock is ahead and west is lost, so the first bounds come from the agreed times. Each reply is delayed after its reading.
func TestSlowFirstReadingKeepsARightLocalClock(t *testing.T) {
	const delay = 800 * time.Millisecond
	startFollowerWithoutWest(t, func(config *node.Config) {
		if config.Name == "east-metadata-1" {
			config.Maintenance.GetTime = func() time.Time { return time.Now().Add(time.Hour) }
		}
		config.Maintenance.GetAgreedTime = func() (time.Time, bool) {
			defer time.Sleep(delay)
			return time.Now(), true
		}
	})
	earliest := time.Now().Add(-delay * 3 / 4)
	require.True(t, wallclock.Now().After(earliest))
}
