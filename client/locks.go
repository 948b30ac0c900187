package client

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"time"
)

// RetentionMode says who can end a retention early.
type RetentionMode string

// A bucket's owner and administrators can bypass RetentionGovernance, and nobody can bypass RetentionCompliance.
const (
	RetentionGovernance RetentionMode = "GOVERNANCE"
	RetentionCompliance RetentionMode = "COMPLIANCE"
)

const bypassGovernanceHeader = "X-Amz-Bypass-Governance-Retention"

// DefaultRetention applies to a bucket's new versions. It has either Days or Years.
type DefaultRetention struct {
	Mode  RetentionMode `json:"mode"`
	Days  int           `json:"days,omitempty" xml:",omitempty"`
	Years int           `json:"years,omitempty" xml:",omitempty"`
}

type lockRule struct{ DefaultRetention *DefaultRetention }

type lockConfiguration struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	ObjectLockEnabled string
	Rule              *lockRule
}

// Retention keeps a version until a time. The zero value is no retention.
type Retention struct {
	Mode  RetentionMode `json:"mode,omitempty"`
	Until time.Time     `json:"retain_until,omitzero"`
}

// VersionLock is what keeps a version from being deleted.
type VersionLock struct {
	VersionID string `json:"version_id"`
	Retention
	HasLegalHold bool `json:"legal_hold"`
}

// EnableObjectLock enables Object Lock for good in a versioned bucket, and replaces its default retention,
// which may be nil. Like all changes of locks, it is for the bucket's owner and administrators.
func (c *Client) EnableObjectLock(ctx context.Context, bucket string, retention *DefaultRetention) error {
	body := lockConfiguration{ObjectLockEnabled: "Enabled"}
	if retention != nil {
		body.Rule = &lockRule{retention}
	}
	return c.fetchBucketResource(ctx, http.MethodPut, bucket, url.Values{"object-lock": {""}}, body, nil)
}

// GetObjectLock reports whether a bucket has Object Lock, and returns its default retention or nil.
func (c *Client) GetObjectLock(ctx context.Context, bucket string) (isEnabled bool, _ *DefaultRetention, _ error) {
	reply := lockConfiguration{Rule: new(lockRule)}
	err := c.fetchBucketResource(ctx, http.MethodGet, bucket, url.Values{"object-lock": {""}}, nil, &reply)
	if GetErrorCode(err) == "ObjectLockConfigurationNotFoundError" {
		return false, nil, nil
	}
	return err == nil, reply.Rule.DefaultRetention, err
}

// newVersionRequest names the current version if versionID is empty.
func newVersionRequest(method, bucket, key, versionID string) (*request, error) {
	r, err := newObjectRequest(method, bucket, key)
	if err != nil {
		return nil, err
	}
	if r.query = (url.Values{}); versionID != "" {
		r.query.Set("versionId", versionID)
	}
	return r, nil
}

func (c *Client) putLock(ctx context.Context, r *request, subresource string, body any) (err error) {
	if r.data, err = xml.Marshal(body); err != nil {
		return err
	}
	r.query.Set(subresource, "")
	return c.fetchXML(ctx, r, nil)
}

// SetRetention replaces the retention of a version, or of the current one if versionID is empty.
// Any change but an extension needs bypassGovernance and a version in governance mode.
func (c *Client) SetRetention(ctx context.Context, bucket, key, versionID string, retention Retention,
	bypassGovernance bool,
) error {
	r, err := newVersionRequest(http.MethodPut, bucket, key, versionID)
	if err != nil {
		return err
	}
	if bypassGovernance {
		r.header[bypassGovernanceHeader] = "true"
	}
	body := struct {
		XMLName         xml.Name      `xml:"Retention"`
		Mode            RetentionMode `xml:",omitempty"`
		RetainUntilDate string        `xml:",omitempty"`
	}{Mode: retention.Mode}
	if !retention.Until.IsZero() {
		body.RetainUntilDate = retention.Until.UTC().Format(time.RFC3339Nano)
	}
	return c.putLock(ctx, r, "retention", body)
}

// SetLegalHold places or releases the legal hold of a version, or of the current one if versionID is empty.
func (c *Client) SetLegalHold(ctx context.Context, bucket, key, versionID string, isOn bool) error {
	r, err := newVersionRequest(http.MethodPut, bucket, key, versionID)
	if err != nil {
		return err
	}
	return c.putLock(ctx, r, "legal-hold", struct {
		XMLName xml.Name `xml:"LegalHold"`
		Status  string
	}{Status: map[bool]string{true: "ON", false: "OFF"}[isOn]})
}

// GetVersionLock returns the lock of a version, or of the current one if versionID is empty.
func (c *Client) GetVersionLock(ctx context.Context, bucket, key, versionID string) (lock VersionLock, _ error) {
	r, err := newVersionRequest(http.MethodHead, bucket, key, versionID)
	if err != nil {
		return lock, err
	}
	header, _, err := c.fetch(ctx, r)
	if err != nil {
		return lock, err
	}
	lock.VersionID, lock.HasLegalHold = header.Get("X-Amz-Version-Id"), header.Get("X-Amz-Object-Lock-Legal-Hold") == "ON"
	if lock.Mode = RetentionMode(header.Get("X-Amz-Object-Lock-Mode")); lock.Mode != "" {
		lock.Until, err = time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	}
	return lock, err
}

// DeleteGovernedVersion is DeleteVersion that bypasses a retention in governance mode.
func (c *Client) DeleteGovernedVersion(ctx context.Context, bucket, key, versionID string) error {
	r, err := newObjectRequest(http.MethodDelete, bucket, key)
	if err != nil {
		return err
	}
	r.query, r.header[bypassGovernanceHeader] = url.Values{"versionId": {versionID}}, "true"
	return c.fetchXML(ctx, r, nil)
}
