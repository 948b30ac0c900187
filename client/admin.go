package client

import (
	"context"
	"net/http"

	"github.com/mobula-store/mobula/api"
)

// GetClusterStatus returns one gateway's view of the sites and nodes. It requires an administrator.
func (c *Client) GetClusterStatus(ctx context.Context) (*api.ClusterStatus, error) {
	return callAPI[api.ClusterStatus](ctx, c, request{method: http.MethodGet, path: "admin/status"}, nil)
}

// CreateUser creates a user with one access key. It requires an administrator.
func (c *Client) CreateUser(ctx context.Context, user api.User) (*api.UserCredentials, error) {
	return callAPI[api.UserCredentials](ctx, c, request{method: http.MethodPost, path: "admin/users"}, user)
}

// ListUsers returns all users by name. It requires an administrator.
func (c *Client) ListUsers(ctx context.Context) ([]api.User, error) {
	reply, err := callAPI[api.UserList](ctx, c, request{method: http.MethodGet, path: "admin/users"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Users, nil
}

// GetCounters returns the nodes' cumulative costs. It requires an administrator.
func (c *Client) GetCounters(ctx context.Context) (*api.Counters, error) {
	return callAPI[api.Counters](ctx, c, request{method: http.MethodGet, path: "admin/counters"}, nil)
}
