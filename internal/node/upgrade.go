package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const upgradeRetryInterval = 250 * time.Millisecond

var errStoppedBeforeUpgrade = errors.New("the node was stopped before it had upgraded its data directory")

func (n *Node) activateVersion(version uint32) error {
	return claimDataDirectory(n.config.DataDirectory, n.clusterConfig.ClusterID, n.config.Name, version)
}

// waitForUpgradeQuorum leaves a directory that needs a full stop as it is until the cluster runs this release,
// so that a node which was upgraded alone can go back.
func (n *Node) waitForUpgradeQuorum() error {
	version, err := readDirectoryVersion(n.config.DataDirectory, n.clusterConfig.ClusterID, n.config.Name)
	if err != nil || version == 0 || version >= format.OldestActive || !n.config.ownsProcess {
		return err
	}
	certificates, _, err := n.openCredentials()
	if err != nil {
		return err
	}
	transport, err := n.createTransport(certificates, n.config.resolveAdvertiseAddress(n.clusterConfig, n.config.ListenAddress))
	if err != nil {
		return err
	}
	defer transport.Close()
	quorum := cluster.NewUpgradeQuorum(cluster.MemberConfig{
		Cluster: n.clusterConfig, Transport: transport, TopologyPath: n.getDataPath(topologyFileName), Seeds: n.config.Seeds,
	})
	listener, err := rpc.Listen(n.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("RPC listener: %w", err)
	}
	defer listener.Close()
	go func() { _ = transport.Serve(listener) }() // It ends with the listener.
	warnings := rate.Sometimes{Interval: joinWarningInterval}
	for {
		if err = quorum.Check(); err == nil {
			return nil
		}
		warnings.Do(func() {
			n.logger.Warn("the node waits for the upgrade of the metadata nodes, and has not changed its data directory",
				"format_version", version, "error", err)
		})
		select {
		case <-n.config.stopped:
			return errStoppedBeforeUpgrade
		case <-time.After(upgradeRetryInterval):
		}
	}
}

// startVersionActivation follows the finalizations of upgrades.
func (n *Node) startVersionActivation() error {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	n.addCloser(func() { cancel(); <-done })
	go func() {
		defer close(done)
		warnings := rate.Sometimes{Interval: joinWarningInterval}
		getVersion := func() uint32 { return min(n.Member.GetMap().GetActiveVersion(), format.Current) }
		for n.Member.WaitUntil(ctx, func() bool { return getVersion() > format.GetActive() }) && ctx.Err() == nil {
			if err := n.activateVersion(getVersion()); err != nil {
				warnings.Do(func() { n.logger.Warn("the node still writes the earlier format", "error", err) })
				wait.Pause(ctx, upgradeRetryInterval)
			} else {
				n.logger.Info("the node writes a later format", "format_version", format.GetActive())
			}
		}
	}()
	return nil
}
