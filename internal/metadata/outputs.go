package metadata

import (
	"context"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// firstFollowedRowCount is small, since a caller that follows a running job may stop at the first row.
const firstFollowedRowCount = 256

// ScanOutputsAfter is ScanOutputs of unpartitioned outputs, for the tasks after afterTask. Its pages grow.
func (c *Client) ScanOutputsAfter(
	ctx context.Context, jobID string, phase uint32, afterTask []byte, visit func(page []*metadatapb.TaskResult) error,
) error {
	request := &metadatapb.ScanResults{JobId: jobID, Phase: phase, WithOutputs: true, ReadPartition: new(uint32(0))}
	request.AfterTask = afterTask
	return c.scanResultsFrom(ctx, request, firstFollowedRowCount, visit)
}
