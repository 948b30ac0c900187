package cluster_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// callByName calls a method as any holder of a certificate could.
func callByName[Request, Response any, RequestPointer rpc.Message[Request], ResponsePointer rpc.Message[Response]](
	ctx context.Context, from *rpc.Transport, to rpc.NodeID, name string, request *Request,
) error {
	_, err := rpc.NewMethod[Request, Response, RequestPointer, ResponsePointer](name, rpc.Control).Call(ctx, from, to, request)
	return err
}

func TestStorageCertificatePermitsNoControlCall(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{StorageNodesPerSite: 1, GatewaysPerSite: 1})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	storage, replica := c.GetNode("east-storage-1"), rpc.ComputeNodeID("east-metadata-1")
	from, withCredentials := storage.Transport, &clusterpb.MapCursor{WithCredentials: true}
	propose := func(command *clusterpb.Command, cursor *clusterpb.MapCursor) error {
		return callByName[clusterpb.ProposeRequest, clusterpb.ProposeResponse](ctx, from, replica, "cluster.Propose", &clusterpb.ProposeRequest{Command: command, Cursor: cursor})
	}
	newRegistration := func(name string, role clusterpb.Role) *clusterpb.Command {
		node := &clusterpb.Node{Name: name, Site: clustertest.East, Address: storage.Member.GetMap().GetNode(storage.ID).Address, Roles: []clusterpb.Role{role}}
		return &clusterpb.Command{Id: []byte(name), Operation: &clusterpb.Command_RegisterNode{RegisterNode: node}}
	}
	withInitialRows := newRegistration("east-storage-1", clusterpb.Role_ROLE_STORAGE)
	withInitialRows.InitialRows = []*clusterpb.Row{{}}
	_, _, createUserErr := storage.Member.CreateUser(ctx, "new", true)
	_, addKeyErr := storage.Member.AddAccessKey(ctx, cluster.AdministratorID)
	for name, err := range map[string]error{
		"create a user":            createUserErr,
		"add a key":                addKeyErr,
		"register as a gateway":    propose(newRegistration("east-storage-1", clusterpb.Role_ROLE_GATEWAY), nil),
		"take a gateway's name":    propose(newRegistration("east-gateway-1", clusterpb.Role_ROLE_STORAGE), nil),
		"register another node":    propose(newRegistration("west-storage-1", clusterpb.Role_ROLE_STORAGE), nil),
		"send initial rows":        propose(withInitialRows, nil),
		"read keys with a command": propose(newRegistration("east-storage-1", clusterpb.Role_ROLE_STORAGE), withCredentials),
		"read keys":                callByName[clusterpb.MapCursor, clusterpb.MapDelta](ctx, from, replica, "cluster.ReadMap", withCredentials),
		"watch keys":               callByName[clusterpb.WatchRequest, clusterpb.WatchResponse](ctx, from, replica, "cluster.Watch", &clusterpb.WatchRequest{Map: withCredentials}),
		"send a Raft packet":       callByName[consensuspb.Packet, rpc.Empty](ctx, from, replica, "consensus.packet", &consensuspb.Packet{}),
		"fetch a snapshot":         callByName[consensuspb.SnapshotRequest, consensuspb.SnapshotChunk](ctx, from, replica, "consensus.snapshot", &consensuspb.SnapshotRequest{}),
		"suspend a replica":        callByName[clusterpb.InspectRequest, clusterpb.HostReport](ctx, from, replica, "cluster.Inspect", &clusterpb.InspectRequest{}),
		"promote a replica":        storage.Member.PromoteReplica(ctx, replica, cluster.ControlGroup, 0),
	} {
		require.Equal(t, rpc.Denied, rpc.GetCode(err), "%s: %v", name, err)
	}
	require.NoError(t, propose(newRegistration("east-storage-1", clusterpb.Role_ROLE_STORAGE), nil))
}
