package api

import (
	"math"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
)

// listBucketUsages reads the shards' counters, for the buckets that the caller manages.
func (h *handler) listBucketUsages(c *call) (*api.BucketUsageList, error) {
	clusterMap, err := h.objects.RefreshMap(c.Context())
	if err != nil {
		return nil, err
	}
	byBucket, _, err := h.objects.Metadata.GetUsage(c.Context())
	list := &api.BucketUsageList{Buckets: []api.BucketUsage{}}
	for _, bucket := range clusterMap.ListBuckets() {
		if usage := byBucket[bucket.Id]; cluster.IsBucketManager(c.user, bucket) {
			list.Buckets = append(list.Buckets, api.BucketUsage{
				Bucket: bucket.Name, Owner: clusterMap.GetUser(bucket.OwnerId).GetName(), ObjectCount: usage.ObjectCount, TotalBytes: usage.GetTotalBytes(),
				ObjectBytes: usage.ObjectBytes, RetainedBytes: usage.RetainedBytes + usage.NoncurrentBytes, PartBytes: usage.PartBytes,
			})
		}
	}
	return list, err
}

func (h *handler) listCPUUsages(c *call) (*api.CPUUsageList, error) {
	since, err := c.parseInteger("since_ms", math.MaxInt64)
	if err != nil {
		return nil, err
	}
	users, err := h.jobs.SumCPUTimes(c.Context(), since)
	return &api.CPUUsageList{Users: users}, err
}
