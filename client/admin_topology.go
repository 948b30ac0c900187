package client

import (
	"context"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/api"
)

// changeHoldTime covers a gateway's count of a node's copies, and a recovery without a quorum.
const changeHoldTime = 2 * time.Minute

func (c *Client) requestChange(ctx context.Context, path string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return callAPI[api.ChangePlan](ctx, c, request{method: http.MethodPost, path: "admin/" + path, holdTime: changeHoldTime}, change)
}

// DrainNode plans, or starts, the move of a node's copies and replicas to other nodes. It requires an administrator.
func (c *Client) DrainNode(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "nodes/"+escapeSegment(name)+"/drain", change)
}

// UndrainNode plans, or carries out, the return of a draining node to service. It requires an administrator.
func (c *Client) UndrainNode(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "nodes/"+escapeSegment(name)+"/undrain", change)
}

// CordonNode plans, or carries out, a stop of new tasks on a node. NodeStatus.TaskState reports the end of the others. It requires an administrator.
func (c *Client) CordonNode(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "nodes/"+escapeSegment(name)+"/cordon", change)
}

// UncordonNode plans, or carries out, the reversal of CordonNode. It requires an administrator.
func (c *Client) UncordonNode(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "nodes/"+escapeSegment(name)+"/uncordon", change)
}

// RemoveNode plans, or carries out, the permanent removal of a node. It requires an administrator.
func (c *Client) RemoveNode(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "nodes/"+escapeSegment(name)+"/remove", change)
}

// RemoveSite plans, or carries out, the removal of a data site, after which the other confirms writes alone. It requires an administrator.
func (c *Client) RemoveSite(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "sites/"+escapeSegment(name)+"/remove", change)
}

// AddSite plans, or starts, the restoration of a removed site. ClusterStatus.TwoSiteDurability reports its end. It requires an administrator.
func (c *Client) AddSite(ctx context.Context, name string, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "sites/"+escapeSegment(name)+"/add", change)
}

// RestoreMetadata plans, or carries out, the continuation of the Raft groups that have lost metadata. It requires an administrator.
func (c *Client) RestoreMetadata(ctx context.Context, change api.ChangeRequest) (*api.ChangePlan, error) {
	return c.requestChange(ctx, "restore", change)
}

// SetBucketSettings applies settings to a bucket's new objects at once, and to its existing ones in the background. It requires an administrator.
func (c *Client) SetBucketSettings(ctx context.Context, bucket string, settings api.BucketSettings) error {
	_, err := callAPI[api.BucketSettings](ctx, c, request{method: http.MethodPut, path: "admin/buckets/" + escapeSegment(bucket) + "/settings", holdTime: changeHoldTime}, settings)
	return err
}

// CheckStop tells whether nodes can stop without a failed read or write. It requires an administrator.
func (c *Client) CheckStop(ctx context.Context, nodes api.NodeSelection) (*api.StopCheck, error) {
	return callAPI[api.StopCheck](ctx, c, request{method: http.MethodPost, path: "admin/ok-to-stop", holdTime: changeHoldTime}, nodes)
}

// SetMaintenance fails with Conflict if the nodes cannot stop. It requires an administrator.
func (c *Client) SetMaintenance(ctx context.Context, change api.MaintenanceRequest) (*api.StopCheck, error) {
	return callAPI[api.StopCheck](ctx, c, request{method: http.MethodPost, path: "admin/maintenance", holdTime: changeHoldTime}, change)
}

// GetUpgradeStatus requires an administrator.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*api.UpgradeStatus, error) {
	return callAPI[api.UpgradeStatus](ctx, c, request{method: http.MethodGet, path: "admin/upgrade"}, nil)
}

// FinalizeUpgrade ends a rolling upgrade, after which no node can go back. It requires an administrator.
func (c *Client) FinalizeUpgrade(ctx context.Context, change api.FinalizeRequest) (*api.UpgradeStatus, error) {
	return callAPI[api.UpgradeStatus](ctx, c, request{method: http.MethodPost, path: "admin/upgrade/finalize"}, change)
}
