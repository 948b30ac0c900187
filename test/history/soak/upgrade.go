package soak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/test/history/mutation"
)

// UpgradeFault is a rolling upgrade to Config.NextBinary. It needs processes. Only its first occurrence has an effect.
const UpgradeFault = "upgrade"

// upgradeCluster upgrades the nodes in random order. Meanwhile it kills some, and takes them back to the old binary.
func (r *run) upgradeCluster() error {
	if r.Binary == r.NextBinary {
		return nil
	}
	var names []string
	for _, index := range r.random.Perm(len(r.nodes)) {
		names = append(names, r.nodes[index].Name)
	}
	r.noteTargets(names...)
	r.fault.Start, r.fault.ReadSites, r.fault.WriteSites = r.recorder.ReadClock(), dataSites, dataSites
	defer func() { r.fault.End = r.recorder.ReadClock() }()
	// One node of each role goes back, after all have run the new binary.
	var reverted []string
	for _, role := range []string{"metadata", "storage", "gateway", "scheduler"} {
		reverted = append(reverted, r.chooseNode(role).Name)
	}
	for _, step := range []func() error{
		func() error { return r.restartNodes(r.NextBinary, r.stopNodes, names) },
		func() error { return r.restartNodes(r.Binary, r.killNodes, reverted) },
		func() error { return r.checkRefusedFinalization(reverted) },
		func() error { return r.restartNodes(r.NextBinary, r.killNodes, reverted) },
		func() error { return r.checkActiveVersion(false) },
		r.finalizeWithoutANode,
		func() error { return r.waitUntil(func(context.Context) error { return r.checkActiveVersion(true) }) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	r.Binary = r.NextBinary
	return nil
}

func (r *run) startBinary(binary, name string) error {
	r.cluster.(*devcluster.Cluster).SetBinary(binary)
	return r.cluster.Start(r.ctx, name)
}

func (r *run) restartNodes(binary string, interrupt func(...string) error, names []string) error {
	for _, name := range names {
		r.sleepBetween(0, rateDetectionTime)
		if err := errors.Join(interrupt(name), r.startBinary(binary, name), r.waitForRecovery()); err != nil {
			return fmt.Errorf("restart %s: %w", name, err)
		}
	}
	return nil
}

func (r *run) checkRefusedFinalization(pending []string) error {
	err := r.waitUntil(func(ctx context.Context) error {
		status, err := r.recorder.Failover.GetUpgradeStatus(ctx)
		if err == nil && !slices.Equal(status.PendingNodes, slices.Sorted(slices.Values(pending))) {
			err = fmt.Errorf("the pending nodes are %q, expected %q", status.PendingNodes, pending)
		}
		return err
	})
	if err != nil {
		return err
	}
	if _, err := r.recorder.Failover.FinalizeUpgrade(r.ctx, api.FinalizeRequest{}); client.GetErrorCode(err) != "Conflict" {
		return errors.Join(errors.New("a finalization beside old nodes was not refused"), err)
	}
	return nil
}

// finalizeWithoutANode keeps a metadata node down during the finalization, and requires that it cannot go back.
func (r *run) finalizeWithoutANode() error {
	node := r.chooseNode("metadata")
	err := errors.Join(r.waitUntil(func(ctx context.Context) error {
		status, err := r.recorder.Failover.GetUpgradeStatus(ctx)
		if err == nil && len(status.PendingNodes) > 0 {
			err = fmt.Errorf("nodes %q are pending", status.PendingNodes)
		}
		return err
	}), r.killNodes(node.Name), r.waitUntil(func(ctx context.Context) error {
		_, err := r.recorder.Failover.FinalizeUpgrade(ctx, api.FinalizeRequest{})
		return err
	}))
	if err != nil {
		return err
	}
	_ = r.startBinary(r.Binary, node.Name) // The node may have exited already.
	err = r.waitUntil(func(context.Context) error {
		log, err := os.ReadFile(node.Log)
		if text := string(log); !strings.Contains(text, "another version") && !strings.Contains(text, "has been finalized") {
			return errors.Join(fmt.Errorf("the old binary of %s has not been refused", node.Name), err)
		}
		return nil
	})
	return errors.Join(err, r.killNodes(node.Name), r.startBinary(r.NextBinary, node.Name))
}

// checkActiveVersion writes an object, and compares its time with that of the active version.
func (r *run) checkActiveVersion(isNextVersion bool) error {
	const bucket, key = "upgrade", "key"
	writer := r.recorder.Failover
	if r.IsNextBinaryUnedited {
		status, err := writer.GetUpgradeStatus(r.ctx)
		if err == nil && (status.ActiveVersion == format.Current) != isNextVersion {
			err = fmt.Errorf("version %d is active, and the next version's activation is %t", status.ActiveVersion, isNextVersion)
		}
		return err
	}
	if err := writer.CreateBucket(r.ctx, bucket); err != nil && client.GetErrorCode(err) != "BucketAlreadyOwnedByYou" {
		return err
	}
	if _, err := writer.PutObject(r.ctx, bucket, key, nil, client.PutOptions{}); err != nil {
		return err
	}
	status, err := writer.StatObject(r.ctx, bucket, key)
	if err == nil && (status.ModifiedAt.UnixMilli() == mutation.NextVersionUnixMs) != isNextVersion {
		err = fmt.Errorf("a new object has time %v, and the next version's activation is %t", status.ModifiedAt, isNextVersion)
	}
	return err
}
