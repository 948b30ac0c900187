package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	versionIDHeader       = "x-amz-version-id"
	sourceVersionIDHeader = "x-amz-copy-source-version-id"
	deleteMarkerHeader    = "x-amz-delete-marker"
	// ordinalSeparator precedes the ordinal in a NextVersionIdMarker, which therefore stays valid if its version is deleted.
	ordinalSeparator = "."
)

var (
	versionIDPattern = regexp.MustCompile(`^(null|[0-9a-f]{32})$`)
	versioningNames  = map[clusterpb.Versioning]string{
		clusterpb.Versioning_VERSIONING_ENABLED:   "Enabled",
		clusterpb.Versioning_VERSIONING_SUSPENDED: "Suspended",
	}
)

func checkVersionID(versionID string) error {
	if !versionIDPattern.MatchString(versionID) {
		return newBadRequest("InvalidArgument", "version ID %.80q is invalid; expected null or 32 hexadecimal digits", versionID)
	}
	return nil
}

// unknownElements collects the children of an XML element that no other field matches.
type unknownElements []struct{ XMLName xml.Name }

func (u unknownElements) checkEmpty(parent string) error {
	if len(u) > 0 {
		return newNotImplemented("the element %q in %s", u[0].XMLName.Local, parent)
	}
	return nil
}

// confirmConfiguration precedes a report of the bucket's configuration, on which the client may then rely.
func (e *exchange) confirmConfiguration() error {
	if err := e.confirmBucket(); err != nil {
		return err
	}
	return e.objects.EnforceConfiguration(e.ctx, e.bucket)
}

func (e *exchange) getBucketVersioning() error {
	if err := e.confirmConfiguration(); err != nil {
		return err
	}
	result := newDocument("VersioningConfiguration")
	result.addOptionalText("Status", versioningNames[e.bucket.Versioning])
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (e *exchange) putBucketVersioning() error {
	var request struct {
		XMLName           xml.Name `xml:"VersioningConfiguration"`
		Status, MfaDelete string
		Unknown           unknownElements `xml:",any"`
	}
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	if err := request.Unknown.checkEmpty("VersioningConfiguration"); err != nil {
		return err
	}
	if request.MfaDelete != "" && request.MfaDelete != "Disabled" {
		return newNotImplemented("MFA delete")
	}
	state, err := parseName(versioningNames, request.Status, "MalformedXML", "the Status Enabled or Suspended")
	if err != nil {
		return err
	}
	return e.objects.SetVersioning(e.ctx, e.bucket, state)
}

func (e *exchange) getRequestedVersion() (*metadatapb.Object, error) {
	return e.objects.GetVersion(e.ctx, e.bucket, e.key, e.query.Get("versionId"))
}

// setVersionHeader names an existing version, unless bucket has never been versioned.
func (e *exchange) setVersionHeader(name string, bucket *clusterpb.Bucket, version *metadatapb.Object) {
	if versionID := object.FormatReportedVersionID(bucket, version); versionID != "" {
		e.setHeader(name, versionID)
	}
}

// setNewVersionHeader names the version that the request has written, unless it is the null version.
func (e *exchange) setNewVersionHeader(version *metadatapb.Object) {
	if version.VersionId != "" {
		e.setHeader(versionIDHeader, version.VersionId)
	}
}

func (e *exchange) announceVersion(versionID string) { e.expectedVersionID.Store(&versionID) }

// checkAnnouncedVersion fails if the headers that have been sent name another version than the one that was written.
// A retry with the same invocation ID, or of the same completion, gets that version at once.
func (e *exchange) checkAnnouncedVersion(version *metadatapb.Object) error {
	if e.sentVersionID != "" && e.sentVersionID != version.VersionId {
		return rpc.Errorf(rpc.NotReady, "the write has version ID %q instead of %q, which the reply's headers name; retry", version.FormatVersionID(), e.sentVersionID)
	}
	return nil
}

// describeDeleteMarker sets the headers for a request that has met a delete marker, and returns the error to report.
func (e *exchange) describeDeleteMarker(err error) error {
	found, isMarker := errors.AsType[*metadata.DeleteMarkerError](err)
	if !isMarker {
		if errors.Is(err, metadata.ErrNoSuchKey) && (e.request.Method == http.MethodGet || e.request.Method == http.MethodHead) {
			e.setHeader(deleteMarkerHeader, "false")
		}
		return err
	}
	e.setHeader(deleteMarkerHeader, "true")
	e.setHeader(versionIDHeader, found.Marker.FormatVersionID())
	if !e.query.Has("versionId") {
		return err
	}
	e.setLastModified(found.Marker)
	e.setHeader("Allow", http.MethodDelete)
	return auth.Errorf(http.StatusMethodNotAllowed, "MethodNotAllowed", "version %s is a delete marker, which can only be deleted", found.Marker.FormatVersionID()).
		WithDetail("Method", e.request.Method).WithDetail("ResourceType", "DeleteMarker")
}

// convertError keeps a delete marker in the source from being reported as one in the destination.
func (s *copySource) convertError(err error) error {
	if _, isMarker := errors.AsType[*metadata.DeleteMarkerError](err); !isMarker {
		return err
	}
	if s.versionID == "" {
		return metadata.ErrNoSuchKey
	}
	return newBadRequest("InvalidRequest", "version %s of the copy source is a delete marker", s.versionID)
}

// deleteVersion lets a user with a write grant delete only in ways that versioning can undo.
// That excludes the null version of an unversioned bucket, because the cached map may be stale.
func (e *exchange) deleteVersion(request *metadatapb.DeleteObject) (_ *metadatapb.Object, err error) {
	if request.VersionId != "" && !cluster.IsBucketManager(e.user, e.bucket) {
		return nil, auth.Errorf(http.StatusForbidden, "AccessDenied", "only the owner of bucket %q and administrators can delete by version ID", e.bucket.Name)
	}
	if request.VersionId != "" {
		if request.LockOverride, err = e.buildLockOverride(request.Key, request.VersionId); err != nil {
			return nil, err
		}
	}
	return e.objects.DeleteVersion(e.ctx, e.bucket, request)
}

// resolveVersionMarker returns the ordinal below which a listing continues with key, or zero to skip the key.
func (e *exchange) resolveVersionMarker(key, marker string) (uint64, error) {
	if marker == "" {
		return 0, nil
	}
	if key == "" {
		return 0, newBadRequest("InvalidArgument", "version-id-marker requires key-marker")
	}
	versionID, ordinalText, _ := strings.Cut(marker, ordinalSeparator)
	if ordinal, err := strconv.ParseUint(ordinalText, 16, 64); err == nil {
		return ordinal, checkVersionID(versionID)
	}
	if err := checkVersionID(marker); err != nil {
		return 0, err
	}
	// The lookup reveals whether key has this version, and a key outside the prefix may be outside the user's grant.
	if !strings.HasPrefix(key, e.query.Get("prefix")) {
		return 0, nil
	}
	version, err := e.objects.GetVersion(e.ctx, e.bucket, key, marker)
	if found, isMarker := errors.AsType[*metadata.DeleteMarkerError](err); isMarker {
		return found.Marker.Ordinal, nil
	}
	switch {
	case !errors.Is(err, metadata.ErrNoSuchVersion):
		return version.GetOrdinal(), err
	case marker == metadatapb.NullVersionID:
		return 0, nil
	}
	return 0, newBadRequest("InvalidArgument", "version-id-marker %s is not a version of key %q; use NextVersionIdMarker", marker, key)
}

func (e *exchange) listObjectVersions() error {
	keyMarker, versionMarker := e.query.Get("key-marker"), e.query.Get("version-id-marker")
	listing, result, err := e.listPage("ListVersionsResult", keyMarker, func(ctx context.Context, bucket *clusterpb.Bucket, options metadata.ListOptions) (*metadata.Listing, error) {
		afterOrdinal, err := e.resolveVersionMarker(keyMarker, versionMarker)
		if err != nil {
			return nil, err
		}
		return e.objects.ListVersions(ctx, bucket, options, afterOrdinal)
	})
	if err != nil {
		return err
	}
	result.addKey("KeyMarker", keyMarker)
	result.addText("VersionIdMarker", versionMarker)
	if listing.Truncated {
		result.addKey("NextKeyMarker", listing.NextStartAfter)
		result.addText("NextVersionIdMarker", formatNextVersionMarker(listing))
	}
	owner := e.getBucketOwner()
	for _, version := range listing.Objects {
		result.addListedVersion(version, owner)
	}
	result.addCommonPrefixes(listing.CommonPrefixes)
	e.writeDocument(http.StatusOK, result)
	return nil
}

// formatNextVersionMarker returns "" for a page that ends with a common prefix.
func formatNextVersionMarker(listing *metadata.Listing) string {
	count := len(listing.Objects)
	if count == 0 || listing.Objects[count-1].Key != listing.NextStartAfter {
		return ""
	}
	last := listing.Objects[count-1]
	if last.Ordinal == 0 {
		return last.FormatVersionID()
	}
	return last.FormatVersionID() + ordinalSeparator + strconv.FormatUint(last.Ordinal, 16)
}

func (d *document) addListedVersion(version *metadatapb.Object, owner *clusterpb.User) {
	element := "Version"
	if version.DeleteMarker {
		element = "DeleteMarker"
	}
	d.openElement(element)
	if version.DeleteMarker {
		d.addKey("Key", version.Key)
		d.addTime("LastModified", version.ModifiedUnixMs)
		d.addUser("Owner", owner)
	} else {
		d.addListedObject(version, owner, version.ModifiedUnixMs)
	}
	d.addText("VersionId", version.FormatVersionID())
	d.addBoolean("IsLatest", version.IsCurrent())
	d.closeElement(element)
}
