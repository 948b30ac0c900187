package s3

import (
	"net/http"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/object"
)

// newDenial explains why isAllowed is false.
func (e *exchange) newDenial(clusterMap *cluster.Map, bucket *clusterpb.Bucket, prefix string, required access) error {
	if required == accessOwner {
		return auth.Errorf(http.StatusForbidden, "AccessDenied", "user %q is neither the owner of bucket %q nor an administrator", e.user.Name, bucket.Name)
	}
	permission := cluster.PermissionRead
	if required == accessWrite {
		permission = cluster.PermissionWrite
	}
	return auth.Errorf(http.StatusForbidden, "AccessDenied", "%v", object.NewDenial(clusterMap, e.user, bucket, prefix, permission))
}

// authorizeDeletions returns the denial of each entry, or nil for an entry that the user may delete.
func (e *exchange) authorizeDeletions(entries []deleteEntry) (denials []error, err error) {
	denials = make([]error, len(entries))
	clusterMap, isFresh := e.objects.Member.GetMap(), false
	var denial error
	for index, entry := range entries {
		if !isFresh && !e.isAllowed(clusterMap, e.bucket, entry.Key, accessWrite) {
			if clusterMap, err = e.objects.RefreshMap(e.ctx); err != nil {
				return nil, err
			}
			isFresh = true
			denial = auth.Errorf(http.StatusForbidden, "AccessDenied", "user %q has no write grant that covers this key", e.user.Name)
		}
		if !e.isAllowed(clusterMap, e.bucket, entry.Key, accessWrite) {
			denials[index] = denial
		}
	}
	return denials, nil
}

// reserveQuota charges size bytes to the owner of the request's bucket until the request ends. It replaces an earlier charge.
func (e *exchange) reserveQuota(size int64) (err error) {
	e.objects.ReleaseQuota(e.reservation)
	e.reservation, err = e.objects.ReserveQuota(e.ctx, e.bucket.OwnerId, size)
	return err
}
