package cluster

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// DefaultImageSetting names the image of the jobs that name none.
const DefaultImageSetting = "default-image"

// GetSetting returns the row of an operator's setting. Every member has these rows.
func (m *Map) GetSetting(name string) *clusterpb.OperatorSetting { return m.operatorSettings[name] }

// GetDefaultImage returns nil if default-image is unset, and an image without a digest if it is "host".
func (m *Map) GetDefaultImage() *clusterpb.Image { return m.GetSetting(DefaultImageSetting).GetImage() }

// SetSetting stores a valid setting. With an image, it fails with Conflict unless setting.Version is that of the current row.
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
