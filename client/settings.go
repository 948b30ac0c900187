package client

import (
	"context"
	"net/http"

	"github.com/mobula-store/mobula/api"
)

// ListSettings returns the cluster's settings. It requires an administrator.
func (c *Client) ListSettings(ctx context.Context) ([]api.Setting, error) {
	reply, err := callAPI[api.SettingList](ctx, c, request{method: http.MethodGet, path: "admin/settings"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Settings, nil
}

// SetSetting changes a setting, or unsets it if value is empty. It requires an administrator.
func (c *Client) SetSetting(ctx context.Context, name, value string) (*api.Setting, error) {
	call := request{method: http.MethodPut, path: "admin/settings/" + escapeSegment(name), holdTime: longHoldTime}
	return callAPI[api.Setting](ctx, c, call, api.SettingValue{Value: value})
}
