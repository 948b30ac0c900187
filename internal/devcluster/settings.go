package devcluster

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// ensureDefaultImage selects the host unless the cluster has a default image.
func (c *Cluster) ensureDefaultImage(ctx context.Context) error {
	status, err := c.GetStatus()
	if err != nil {
		return err
	}
	config := client.Config{
		Endpoints: slices.Concat(status.Endpoints[East], status.Endpoints[West]), AccessKey: status.AccessKey, SecretKey: status.SecretKey,
	}
	if config.TLS, err = c.LoadClientTLS(); err != nil {
		return err
	}
	administrator, err := client.New(config)
	if err != nil {
		return err
	}
	defer administrator.Close()
	switch _, err := administrator.ResolveImage(ctx, ""); client.GetErrorCode(err) {
	case api.CodeInvalidRequest:
		_, err = administrator.SetSetting(ctx, api.DefaultImageSetting, api.HostImage)
		return err
	case api.CodeNotFound, "InvalidAccessKeyId":
		return nil // The binary is of version 3 or earlier, or the initial key has been revoked.
	default:
		return err
	}
}
