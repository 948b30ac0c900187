package api

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

// settingDefinition is a row of `mobula admin settings`.
type settingDefinition struct {
	name, defaultValue, description string
	// validate checks a value that is not empty. It is nil for default-image, which the image store sets.
	validate func(value string) error
}

var settingDefinitions = []settingDefinition{
	{api.DefaultImageSetting, "", "image of the jobs that name none, or host for the nodes' own programs", nil},
	{
		api.RepairDelaySetting, maintenance.DefaultRepairDelay.String(),
		"down time after which a storage node's copies are made again", validateDuration,
	},
	{api.RepairBandwidthSetting, "0", "bytes per second for repair and drains; 0 follows the node count", validateSize},
	{
		api.ScrubIntervalSetting, maintenance.DefaultScrubInterval.String(),
		"period in which a storage node verifies all its bytes", validateDuration,
	},
	{api.JobRetentionSetting, "", "time after its end at which a job is removed; its outputs remain", validateDuration},
}

func validateDuration(value string) error {
	if duration, err := api.ParseDuration(value); err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 90s, 30m, 12h or 2d")
	}
	return nil
}

func validateSize(value string) error {
	// ParseBytes drops commas, so it would read "1,5GiB" as 15 GiB.
	if _, err := humanize.ParseBytes(value); err != nil || strings.Contains(value, ",") {
		return errors.New("expected a size such as 500MB")
	}
	return nil
}

func (h *handler) listSettingRoutes() []route {
	return []route{
		{"GET", "admin/settings", accessAdministrator, withReply(h.listSettings)},
		{"PUT", "admin/settings/{name}", accessAdministrator, withBody(maxBodyBytes, h.setSetting)},
	}
}

func (s *settingDefinition) describe(clusterMap *cluster.Map) api.Setting {
	return api.Setting{
		Name: s.name, Value: clusterMap.GetSetting(s.name).GetValue(), Default: s.defaultValue, Description: s.description,
	}
}

func (h *handler) listSettings(c *call) (*api.SettingList, error) {
	d, list := h.openDirectory(c), &api.SettingList{}
	for _, definition := range settingDefinitions {
		list.Settings = append(list.Settings, definition.describe(d.Map))
	}
	return list, d.err
}

func (h *handler) setSetting(c *call, request *api.SettingValue) (*api.Setting, error) {
	name := c.PathValue("name")
	index := slices.IndexFunc(
		settingDefinitions,
		func(definition settingDefinition) bool { return definition.name == name },
	)
	if index < 0 {
		return nil, rpc.Errorf(rpc.Invalid, "%.80q is not a setting; 'mobula admin settings ls' lists them", name)
	}
	definition := &settingDefinitions[index]
	err := h.applySetting(c, definition, request.Value)
	return new(definition.describe(h.objects.Member.GetMap())), err
}

func (h *handler) applySetting(c *call, definition *settingDefinition, value string) error {
	if definition.name == api.DefaultImageSetting {
		return h.images.SetDefault(c.Context(), c.user, value)
	}
	if value != "" {
		if err := definition.validate(value); err != nil {
			return rpc.Errorf(rpc.Invalid, "%s is %.80q: %w", definition.name, value, err)
		}
	}
	setting := &clusterpb.OperatorSetting{Name: definition.name, Value: value}
	return h.applyChange(c, h.openDirectory(c), setting, func(ctx context.Context) error {
		return h.objects.Member.SetSetting(ctx, setting)
	})
}
