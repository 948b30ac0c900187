package api

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// chooseAuthenticator handles the recovery routes on a gateway that cannot read the current map. If that map is lost,
// and the gateway has not read it since its start, it also accepts the key in administrator.toml, unless that is
// known to be revoked.
func (h *handler) chooseAuthenticator(c *call) *auth.Authenticator {
	member := h.objects.Member
	mapAge := member.GetMapAge()
	if mapAge <= object.MaxMapAge || !slices.Contains(recoveryPatterns, c.Pattern) {
		return h.authenticator
	}
	initial := member.GetInitialAdministrator()
	if initial != nil && (mapAge != math.MaxInt64 || !h.recovery.IsControlGroupLost(c.Context())) {
		initial = nil
	}
	return auth.NewRecoveryAuthenticator(h.authenticator, initial, func(id string) error {
		// The other gateways' maps cost a call to each host, so only the requests that can change a replica wait for them.
		if c.Method == http.MethodGet || c.Pattern == restoreChunkPattern {
			return member.CheckRecoveryKey(member.GetKnownMap(), id)
		}
		return member.CheckRecoveryKey(member.CollectKnownMap(c.Context()), id)
	})
}

// requireRecoveryKey lets a recovery proceed on an old map only with a key whose revocation this gateway would know.
// The error is transient, since another gateway may have a current map.
func (h *handler) requireRecoveryKey(c *call) error {
	if c.Method == http.MethodGet || !slices.Contains(recoveryPatterns, c.Pattern) ||
		h.objects.Member.GetMapAge() <= object.MaxMapAge || h.objects.Member.CanRecover(c.accessKeyID) {
		return nil
	}
	return rpc.Errorf(rpc.NotReady, "this gateway cannot read the cluster map, and may have missed the revocation of "+
		"access key %q; run a recovery with a key from 'mobula admin key issue'", c.accessKeyID)
}

// beginChange returns the context of a change to the topology, which may be a recovery.
func (c *call) beginChange() (context.Context, context.CancelFunc) {
	return context.WithTimeout(cluster.WithOperator(c.Context(), c.Body.(*auth.Payload).Signer.AccessKeyID), changeTimeout)
}

func describeAccessKey(key *clusterpb.AccessKey, user *clusterpb.User) api.AccessKey {
	described := api.AccessKey{AccessKey: key.Id, User: user.GetName(), Suspended: key.IsSuspended, ReadOnly: key.IsReadOnly}
	if key.CreatedUnixMs != 0 {
		described.CreatedAt = time.UnixMilli(key.CreatedUnixMs).UTC()
	}
	return described
}

func (h *handler) listSuspendedKeys(c *call) (*api.AccessKeyList, error) {
	d, list := h.openDirectory(c), &api.AccessKeyList{Keys: []api.AccessKey{}}
	for _, key := range d.ListSuspendedKeys() {
		list.Keys = append(list.Keys, describeAccessKey(key, d.GetUser(key.UserId)))
	}
	return list, d.err
}

func (h *handler) resumeKeys(c *call, request *api.KeySelection) (*api.KeySelection, error) {
	d, selection := h.openDirectory(c), &clusterpb.KeySelection{KeyId: request.AccessKey}
	isSet := []bool{request.AccessKey != "", request.User != "", request.All}
	d.require(len(slices.DeleteFunc(isSet, func(isSet bool) bool { return !isSet })) == 1, rpc.Invalid,
		"expected exactly one of access_key, user and all")
	if request.User != "" {
		selection.UserId = d.resolveUser(request.User).GetId()
	}
	return request, h.applyChange(c, d, selection, func(ctx context.Context) error {
		return h.objects.Member.ResumeKeys(ctx, selection)
	})
}
