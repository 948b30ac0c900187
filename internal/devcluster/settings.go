package devcluster

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// localSettings let a local cluster run jobs without an image, and repair soon.
var localSettings = map[string]string{api.DefaultImageSetting: api.HostImage, api.RepairDelaySetting: "30s"}

// ensureSettings sets those of localSettings that are unset.
func (c *Cluster) ensureSettings(ctx context.Context) error {
	status, err := c.GetStatus()
	if err != nil {
		return err
	}
	config := client.Config{
		Endpoints: slices.Concat(
			status.Endpoints[East],
			status.Endpoints[West],
		), AccessKey: status.AccessKey, SecretKey: status.SecretKey,
	}
	if config.TLS, err = c.LoadClientTLS(); err != nil {
		return err
	}
	administrator, err := client.New(config)
	if err != nil {
		return err
	}
	defer administrator.Close()
	settings, err := administrator.ListSettings(ctx)
	if code := client.GetErrorCode(err); code == api.CodeNotFound || code == "InvalidAccessKeyId" {
		return nil // The binary is of version 3 or earlier, or the initial key has been revoked.
	}
	for _, setting := range settings {
		if value := localSettings[setting.Name]; value != "" && setting.Value == "" && err == nil {
			_, err = administrator.SetSetting(ctx, setting.Name, value)
		}
	}
	return err
}
