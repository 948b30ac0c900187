package cluster

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// GetSetting returns the row of an operator's setting. Every member has these rows.
func (m *Map) GetSetting(name string) *clusterpb.OperatorSetting { return m.operatorSettings[name] }

// GetDefaultImage returns nil if default-image is unset, and an image without a digest if it is "host".
func (m *Map) GetDefaultImage() *clusterpb.Image {
	return m.GetSetting(api.DefaultImageSetting).GetImage()
}

// GetDurationSetting returns 0 if the setting is unset.
func (m *Map) GetDurationSetting(name string) time.Duration {
	duration, _ := api.ParseDuration(m.GetSetting(name).GetValue()) // A gateway has validated any other value.
	return duration
}

// GetSizeSetting returns 0 if the setting is unset.
func (m *Map) GetSizeSetting(name string) uint64 {
	size, _ := humanize.ParseBytes(m.GetSetting(name).GetValue()) // As above.
	return size
}

// SetSetting stores a valid setting. With an image, it fails with Conflict unless setting.Version is that of the
// current row.
func (m *Member) SetSetting(ctx context.Context, setting *clusterpb.OperatorSetting) error {
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetSetting{SetSetting: setting}})
}

func setSetting(m *Map, version uint64, request *clusterpb.OperatorSetting) ([]*clusterpb.Row, error) {
	if request.Image.GetDigest() != "" && request.Version != m.GetSetting(request.Name).GetVersion() {
		return nil, rpc.Errorf(rpc.Conflict, "another request has changed %s meanwhile", request.Name)
	}
	setting := proto.CloneOf(request)
	setting.Version = version
	return []*clusterpb.Row{{Value: &clusterpb.Row_OperatorSetting{OperatorSetting: setting}}}, nil
}
