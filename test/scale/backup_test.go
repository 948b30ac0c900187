package scale

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

var metadataNodes = []string{"east-metadata-1", "east-metadata-2", "west-metadata-1", "west-metadata-2", "witness-metadata-1"}

// BenchmarkBackup saves the shard under writes, destroys every metadata disk, and restores it.
func BenchmarkBackup(b *testing.B) {
	for b.Loop() {
		f, directory := startFixture(b), b.TempDir()
		administrator, err := client.New(client.Config{Endpoints: []string{f.cluster.EastURL}, AccessKey: f.cluster.AccessKey, SecretKey: f.cluster.SecretKey})
		require.NoError(b, err)
		f.measureStep("10 s of writes", func() { f.measureForPhase("PUT", writeRate, f.putRecord) })
		ctx, stopWrites := context.WithCancel(b.Context())
		var writes sync.WaitGroup
		writes.Go(func() { f.measureLatency(ctx, "PUT during the backup", writeRate, f.putRecord) })
		f.measureStep("backup", func() { _, err = administrator.BackUpMetadata(b.Context(), directory) })
		stopWrites()
		writes.Wait()
		require.NoError(b, err)
		info, err := os.Stat(filepath.Join(directory, "group-1"))
		require.NoError(b, err)
		printResult("backup size", "%d MB", info.Size()/1e6)

		for _, name := range metadataNodes {
			f.cluster.StopNode(name)
			require.NoError(b, os.RemoveAll(f.cluster.GetConfig(name).DataDirectory))
		}
		for _, name := range metadataNodes {
			f.cluster.StartNode(name)
		}
		f.measureStep("restore", func() {
			plan, err := administrator.RestoreBackup(b.Context(), directory, api.ChangeRequest{Apply: true})
			require.NoError(b, err)
			require.True(b, plan.Applied, plan.Problems)
		})
		f.measureStep("then, until a read", func() { f.retryUntilSuccess(f.getRecord) })
		// The restore has fenced the placement, so the shard refuses copies on nodes that do not exist.
		f.measureStep("then, until a write", func() {
			f.retryUntilSuccess(func(ctx context.Context) error {
				_, err := f.records.DeleteVersion(ctx, chooseBucket(), &metadatapb.DeleteObject{Key: formatKey(*recordCount)})
				return err
			})
		})
		f.measureStep("then, until five voters", func() {
			f.retryUntilSuccess(func(ctx context.Context) error { return checkVoters(ctx, administrator) })
		})
		f.measureForPhase("GET after the restore", writeRate, f.getRecord)
	}
}

func checkVoters(ctx context.Context, administrator *client.Client) error {
	status, err := administrator.GetClusterStatus(ctx)
	if err == nil && status.Health != api.HealthHealthy {
		return errors.New(status.Health)
	}
	return err
}

func (f *fixture) retryUntilSuccess(operation func(context.Context) error) {
	for isDone := false; !isDone; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		isDone = operation(ctx) == nil
		cancel()
	}
}

// measureStep prints the duration of step, and the largest live heap of all nodes together.
func (f *fixture) measureStep(name string, step func()) {
	ctx, stopSampling := context.WithCancel(f.Context())
	defer stopSampling()
	var sampler sync.WaitGroup
	var peakBytes uint64
	sampler.Go(func() {
		for samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; peakBytes == 0 || ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			metrics.Read(samples)
			peakBytes = max(peakBytes, samples[0].Value.Uint64())
		}
	})
	startTime := time.Now()
	step()
	duration := time.Since(startTime)
	stopSampling()
	sampler.Wait()
	printResult(name, "%v, peak live heap %d MB", duration.Round(10*time.Millisecond), peakBytes/1e6)
}
