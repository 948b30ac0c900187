package api

import (
	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func describeQuota(clusterMap *cluster.Map, userID uint64) (quota api.Quota) {
	if limit, isLimited := clusterMap.GetStorageQuota(userID); isLimited {
		quota.StorageBytes = &limit
	}
	if limit, isLimited := clusterMap.GetTaskQuota(userID); isLimited {
		quota.TaskCount = &limit
	}
	return quota
}

func (h *handler) describeUsages(c *call, d *directory, users ...*clusterpb.User) (usages []api.Usage, err error) {
	if d.err != nil {
		return nil, d.err
	}
	byOwner, err := h.objects.GetUsageByOwner(c.Context())
	for _, user := range users {
		usage := byOwner[user.Id]
		usages = append(usages, api.Usage{
			User: user.Name, Quota: describeQuota(d.Map, user.Id), ObjectCount: usage.ObjectCount,
			TotalBytes: usage.GetTotalBytes(), ObjectBytes: usage.ObjectBytes, PartBytes: usage.PartBytes,
			RetainedBytes: usage.GetTotalBytes() - usage.ObjectBytes - usage.PartBytes, IntermediateBytes: usage.IntermediateBytes,
		})
	}
	return usages, err
}

func (h *handler) getUsage(c *call) (*api.Usage, error) {
	d := h.openDirectory(c)
	usages, err := h.describeUsages(c, d, d.resolveSubject(c))
	if err != nil {
		return nil, err
	}
	return &usages[0], nil
}

func (h *handler) listUsages(c *call) (*api.UsageList, error) {
	d := h.openDirectory(c)
	usages, err := h.describeUsages(c, d, d.ListUsers()...)
	return &api.UsageList{Usages: usages}, err
}

func (h *handler) setQuota(c *call, request *api.Quota) (*api.Quota, error) {
	d := h.openDirectory(c)
	for _, limit := range []*int64{request.StorageBytes, request.TaskCount} {
		d.require(limit == nil || *limit >= api.Unlimited, rpc.Invalid, "storage_bytes and task_count must be at least 0, or -1 for no limit")
	}
	quota := &clusterpb.Quota{UserId: d.resolveUser(c.PathValue("user")).GetId(), StorageBytes: request.StorageBytes, TaskCount: request.TaskCount}
	err := h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}})
	return new(describeQuota(h.objects.Member.GetMap(), quota.UserId)), err
}
