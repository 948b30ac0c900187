package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

func TestPacketsWithCommandsOfTheControlGroupAreNotCompressed(t *testing.T) {
	entries, group := []*consensuspb.Message{{Entries: []*consensuspb.Entry{{}}}}, uint32(cluster.ControlGroup)
	for envelope, expected := range map[*consensuspb.Envelope]bool{
		{Group: group, Messages: entries}:                      false,
		{Group: group, Proposals: []*consensuspb.Proposal{{}}}: false,
		{Group: group, Messages: []*consensuspb.Message{{}}}:   true,
	} {
		packet := &consensuspb.Packet{Envelopes: []*consensuspb.Envelope{{Group: uint32(cluster.GetShardGroup(0)), Messages: entries}, envelope}}
		require.Equal(t, expected, packet.IsCompressible(), "%v", envelope)
	}
}
