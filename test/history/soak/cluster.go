package soak

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/devcluster"
)

// Cluster is what the faults need of devcluster.Cluster. Package simulation has a second implementation.
type Cluster interface {
	GetStatus() (*devcluster.Status, error)
	WaitUntilReady(ctx context.Context) error
	Start(ctx context.Context, targets ...string) error
	Stop(ctx context.Context, targets ...string) error
	Kill(ctx context.Context, targets ...string) error
	Pause(targets ...string) error
	Resume(targets ...string) error
	Partition(ctx context.Context, links ...string) error
	LimitBandwidth(ctx context.Context, bytesPerSecond int) error
	Heal(ctx context.Context) error
	Down(ctx context.Context) error
}

// startProcesses is the default of Config.StartCluster.
func (c *Config) startProcesses(ctx context.Context, storageNodeCount int) (Cluster, error) {
	return devcluster.Up(ctx, devcluster.Options{
		Directory: c.Directory, Binary: c.Binary, StorageNodes: storageNodeCount, NodeArguments: slices.Concat(nodeArguments, c.NodeArguments), Attached: true,
		RackCount: CountRacks(c.Seed),
	})
}
