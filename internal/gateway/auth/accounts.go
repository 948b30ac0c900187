package auth

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// NewAuthenticator returns an Authenticator that refreshes the cluster map before it rejects an unknown or suspended
// access key. A key of issuer acts as the first administrator.
func NewAuthenticator(objects *object.Service, issuer *pki.KeyIssuer) *Authenticator {
	findAccount := func(ctx context.Context, accessKeyID string) (user *clusterpb.User, secret string, err error) {
		current := objects.Member.GetMap()
		key := current.GetAccessKey(accessKeyID)
		if key == nil || key.IsSuspended {
			if expiry, isIssued := pki.ParseIssuedKey(accessKeyID); isIssued {
				return findIssuedAccount(objects.Member, issuer, accessKeyID, expiry)
			}
			if current, err = objects.RefreshMap(ctx); err != nil {
				return nil, "", fmt.Errorf("look up access key %q: %w", accessKeyID, err)
			}
			if key = current.GetAccessKey(accessKeyID); key == nil {
				return nil, "", nil
			}
		}
		if key.IsSuspended {
			return nil, "", Errorf(http.StatusForbidden, "AccessDenied",
				"access key %q is suspended since a recovery of the cluster; an administrator resumes it with 'mobula admin key resume'", key.Id)
		}
		secret, err = objects.Member.OpenSecret(key)
		if user = current.GetUser(key.UserId); user != nil && key.IsReadOnly {
			user = proto.CloneOf(user)
			user.HasReadOnlyKey = true
		}
		return user, secret, err
	}
	return &Authenticator{getTime: wallclock.Now, findAccount: findAccount}
}

func findIssuedAccount(member *cluster.Member, issuer *pki.KeyIssuer, id string, expiry time.Time) (*clusterpb.User, string, error) {
	if wallclock.Now().After(expiry) {
		return nil, "", Errorf(http.StatusForbidden, "InvalidAccessKeyId", "access key %.256q expired at %s", id,
			expiry.UTC().Format(time.RFC3339))
	}
	if member.IsIssuedKeyRevoked(id) {
		return nil, "", Errorf(http.StatusForbidden, "InvalidAccessKeyId", "access key %q is revoked", id)
	}
	secret, err := issuer.DeriveSecret(id)
	return member.GetMap().GetFirstAdministrator(), secret, err
}

// NewRecoveryAuthenticator is for a gateway that cannot read the current map. It refuses the keys for which checkKey
// fails. Otherwise it accepts those of ordinary, and initial unless that is nil.
func NewRecoveryAuthenticator(ordinary *Authenticator, initial *cluster.Credentials,
	checkKey func(id string) error,
) *Authenticator {
	findAccount := func(ctx context.Context, accessKeyID string) (*clusterpb.User, string, error) {
		if err := checkKey(accessKeyID); err != nil {
			return nil, "", err
		}
		if initial != nil && accessKeyID == initial.AccessKey {
			return cluster.NewInitialAdministrator(), initial.SecretKey, nil
		}
		user, secret, err := ordinary.findAccount(ctx, accessKeyID)
		if rpc.IsTransient(err) {
			err = fmt.Errorf("%w; if the cluster map was lost, run 'mobula admin restore' with a key from 'mobula admin key issue'", err)
		}
		return user, secret, err
	}
	return &Authenticator{getTime: wallclock.Now, findAccount: findAccount}
}
