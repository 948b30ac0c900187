package object

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// MaxMapAge bounds how long a gateway that misses updates honours a revoked key or grant.
	MaxMapAge = 5 * time.Second
	// maxNamedPrefixCount bounds the granted prefixes that a denial names.
	maxNamedPrefixCount = 5
)

// RequireRecentMap ensures that the cached map includes every change confirmed MaxMapAge ago.
// It makes a call only if the member's periodic refresh has been failing.
func (s *Service) RequireRecentMap(ctx context.Context) error {
	if s.Member.GetMapAge() <= MaxMapAge {
		return nil
	}
	if _, err := s.RefreshMap(ctx); err != nil {
		return fmt.Errorf("confirm that keys and grants are current: %w", err)
	}
	return nil
}

// Authorize fails with Denied unless user has permission on every key under prefix. It denies only on a fresh map.
func (s *Service) Authorize(ctx context.Context, user *clusterpb.User, bucket *clusterpb.Bucket, prefix string, permission cluster.Permission) error {
	if s.Member.GetMap().IsAllowedNow(user, bucket, prefix, permission) {
		return nil
	}
	current, err := s.RefreshMap(ctx)
	if err != nil || current.IsAllowedNow(user, bucket, prefix, permission) {
		return err
	}
	return NewDenial(current, user, bucket, prefix, permission)
}

// NewDenial returns an error with the code Denied. It names the user's own grants on bucket, and nothing else of it.
func NewDenial(clusterMap *cluster.Map, user *clusterpb.User, bucket *clusterpb.Bucket, prefix string, permission cluster.Permission) error {
	advice := "its owner can add one with 'mobula admin grant add'"
	if clusterMap.HasGrant(user, bucket) {
		grants := clusterMap.ListGrants(func(bucketID, granteeID uint64) bool {
			return bucketID == bucket.Id && clusterMap.IsGrantee(user.Id, granteeID)
		})
		var names []string
		for _, grant := range grants[:min(len(grants), maxNamedPrefixCount)] {
			names = append(names, fmt.Sprintf("%s s3://%s/%s", cluster.GetPermission(grant), bucket.Name, grant.Prefix))
		}
		advice = "the user's grants include " + strings.Join(names, ", ")
	}
	return rpc.Errorf(rpc.Denied, "user %s may not %s s3://%s/%s: no grant covers it; %s", user.Name, permission, bucket.Name, prefix, advice)
}
