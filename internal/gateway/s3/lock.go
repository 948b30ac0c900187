package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	bucketLockHeader  = "X-Amz-Bucket-Object-Lock-Enabled"
	bypassHeader      = "X-Amz-Bypass-Governance-Retention"

	maxRetentionYears = 100
	maxRetentionDays  = api.MaxRetentionDays
)

var (
	lockHeaders = []string{lockModeHeader, retainUntilHeader, legalHoldHeader}
	modeNames   = map[clusterpb.RetentionMode]string{
		clusterpb.RetentionMode_RETENTION_MODE_GOVERNANCE: "GOVERNANCE",
		clusterpb.RetentionMode_RETENTION_MODE_COMPLIANCE: "COMPLIANCE",
	}
	legalHoldNames = map[metadatapb.LegalHold]string{
		metadatapb.LegalHold_LEGAL_HOLD_ON:  "ON",
		metadatapb.LegalHold_LEGAL_HOLD_OFF: "OFF",
	}
)

// parseName returns the value that has name, or an error with errorCode.
func parseName[Value comparable](names map[Value]string, name, errorCode, expected string) (none Value, _ error) {
	for value, candidate := range names {
		if candidate == name {
			return value, nil
		}
	}
	return none, newBadRequest(errorCode, "the value is %.80q; expected %s", name, expected)
}

func parseMode(name, errorCode string) (clusterpb.RetentionMode, error) {
	return parseName(modeNames, name, errorCode, "the mode GOVERNANCE or COMPLIANCE")
}

func parseLegalHold(name, errorCode string) (metadatapb.LegalHold, error) {
	return parseName(legalHoldNames, name, errorCode, "the legal hold ON or OFF")
}

// parseRetention returns a lock without a retention if both texts are empty. It rounds the date up to a millisecond.
func parseRetention(modeName, dateText, errorCode string) (*metadatapb.Lock, error) {
	if modeName == "" && dateText == "" {
		return new(metadatapb.Lock), nil
	}
	mode, err := parseMode(modeName, errorCode)
	if err != nil {
		return nil, err
	}
	date, err := time.Parse(time.RFC3339, dateText)
	if err != nil {
		return nil, newBadRequest(errorCode, "the retention date is %.80q; expected the form 2030-01-31T00:00:00Z", dateText)
	}
	if !date.After(wallclock.Now()) {
		return nil, newBadRequest("InvalidArgument", "the retention date is %s; expected one in the future", dateText)
	}
	return &metadatapb.Lock{Mode: mode, RetainUntilUnixMs: date.Add(time.Millisecond - 1).UnixMilli()}, nil
}

// requireObjectLock refuses only on a fresh map.
func (e *exchange) requireObjectLock() error {
	if e.bucket.ObjectLock != nil {
		return nil
	}
	current, err := e.objects.RefreshMap(e.ctx)
	if err != nil {
		return err
	}
	switch bucket := current.GetBucketByID(e.bucket.Id); {
	case bucket == nil:
		return object.ErrBucketReplaced
	case bucket.ObjectLock == nil:
		return newBadRequest("InvalidRequest", "bucket %q has no Object Lock configuration", bucket.Name)
	default:
		e.bucket = bucket
		return nil
	}
}

// parseLockHeaders returns the lock that the request asks for its new version, or nil.
func (e *exchange) parseLockHeaders() (*metadatapb.Lock, error) {
	modeName, dateText := e.getHeader(lockModeHeader), e.getHeader(retainUntilHeader)
	holdName := e.getHeader(legalHoldHeader)
	if cmp.Or(modeName, dateText, holdName) == "" {
		return nil, nil
	}
	if !cluster.IsBucketManager(e.user, e.bucket) {
		return nil, auth.Errorf(http.StatusForbidden, "AccessDenied",
			"only the owner of bucket %q and administrators can set a retention or a legal hold", e.bucket.Name)
	}
	lock, err := parseRetention(modeName, dateText, "InvalidArgument")
	if err == nil && holdName != "" {
		lock.LegalHold, err = parseLegalHold(holdName, "InvalidArgument")
	}
	if err != nil {
		return nil, err
	}
	return lock, e.requireObjectLock()
}

func (e *exchange) setLockHeaders(lock *metadatapb.Lock) {
	if name := modeNames[lock.GetMode()]; name != "" {
		e.setHeader(lockModeHeader, name)
		e.setHeader(retainUntilHeader, time.UnixMilli(lock.RetainUntilUnixMs).UTC().Format("2006-01-02T15:04:05.000Z"))
	}
	if name := legalHoldNames[lock.GetLegalHold()]; name != "" {
		e.setHeader(legalHoldHeader, name)
	}
}

// buildLockOverride is for a request of the bucket's owner or an administrator. It asks the shard's replicas for the
// time only if the version's retention has ended by the gateway's clock, which thus can only delay a removal.
func (e *exchange) buildLockOverride(key, versionID string) (*metadatapb.LockOverride, error) {
	override := &metadatapb.LockOverride{BypassesGovernance: strings.EqualFold(e.getHeader(bypassHeader), "true")}
	if e.bucket.ObjectLock == nil {
		return override, nil
	}
	version, err := e.objects.GetVersion(e.ctx, e.bucket, key, versionID)
	if errors.Is(err, metadata.ErrNoSuchKey) || errors.Is(err, metadata.ErrNoSuchVersion) {
		return override, nil
	}
	if endUnixMs := version.GetLock().GetRetainUntilUnixMs(); endUnixMs == 0 || endUnixMs > wallclock.Now().UnixMilli() {
		return override, err
	}
	shardID := e.objects.Metadata.ComputeShard(e.bucket.Id, key)
	reached, err, _ := e.clockReads.Do(strconv.Itoa(int(shardID)), func() (any, error) {
		return maintenance.ReadReachedTime(context.WithoutCancel(e.ctx), e.objects.Member, shardID)
	})
	override.ReachedUnixMs = reached.(time.Time).UnixMilli()
	return override, err
}

// defaultRetention has slices for its elements, because encoding/xml would silently take the last of a repeated one.
type defaultRetention struct {
	Mode        string
	Days, Years []int64
	Unknown     unknownElements `xml:",any"`
}

func (r *defaultRetention) convertRule() (*clusterpb.ObjectLock, error) {
	mode, err := parseMode(r.Mode, "MalformedXML")
	if err = cmp.Or(r.Unknown.checkEmpty("DefaultRetention"), err); err != nil {
		return nil, err
	}
	if len(r.Days)+len(r.Years) != 1 {
		return nil, newBadRequest("MalformedXML", "DefaultRetention must have exactly one of Days and Years")
	}
	days, years := cmp.Or(r.Days...), cmp.Or(r.Years...)
	if days+years < 1 || days > maxRetentionDays || years > maxRetentionYears {
		return nil, newBadRequest("InvalidRetentionPeriod", "the period is %d; expected 1 to %d days or 1 to %d years",
			days+years, maxRetentionDays, maxRetentionYears)
	}
	return &clusterpb.ObjectLock{Mode: mode, Days: uint32(days), Years: uint32(years)}, nil
}

func (e *exchange) putObjectLockConfiguration() (err error) {
	var request struct {
		XMLName           xml.Name `xml:"ObjectLockConfiguration"`
		ObjectLockEnabled string
		Rule              []struct{ DefaultRetention defaultRetention }
		Unknown           unknownElements `xml:",any"`
	}
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	if err := request.Unknown.checkEmpty("ObjectLockConfiguration"); err != nil {
		return err
	}
	if request.ObjectLockEnabled != "Enabled" || len(request.Rule) > 1 {
		return newBadRequest("MalformedXML", "ObjectLockEnabled is %.80q with %d rules; expected Enabled and at most 1",
			request.ObjectLockEnabled, len(request.Rule))
	}
	lock := new(clusterpb.ObjectLock)
	if len(request.Rule) > 0 {
		if lock, err = request.Rule[0].DefaultRetention.convertRule(); err != nil {
			return err
		}
	}
	return e.objects.SetObjectLock(e.ctx, e.bucket, lock)
}

func (e *exchange) getObjectLockConfiguration() error {
	if err := e.confirmConfiguration(); err != nil {
		return err
	}
	lock := e.bucket.ObjectLock
	if lock == nil {
		return auth.Errorf(http.StatusNotFound, "ObjectLockConfigurationNotFoundError",
			"bucket %q has no Object Lock configuration", e.bucketName)
	}
	result := newDocument("ObjectLockConfiguration")
	result.addText("ObjectLockEnabled", "Enabled")
	if name := modeNames[lock.Mode]; name != "" {
		result.openElement("Rule")
		result.openElement("DefaultRetention")
		if result.addText("Mode", name); lock.Days > 0 {
			result.addInteger("Days", int64(lock.Days))
		} else {
			result.addInteger("Years", int64(lock.Years))
		}
		result.closeElement("DefaultRetention")
		result.closeElement("Rule")
	}
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (e *exchange) putObjectRetention() error {
	var request struct {
		XMLName               xml.Name `xml:"Retention"`
		Mode, RetainUntilDate string
		Unknown               unknownElements `xml:",any"`
	}
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	lock, err := parseRetention(request.Mode, request.RetainUntilDate, "MalformedXML")
	if err = cmp.Or(request.Unknown.checkEmpty("Retention"), err); err != nil {
		return err
	}
	return e.setLock(lock)
}

func (e *exchange) putObjectLegalHold() error {
	var request struct {
		XMLName xml.Name `xml:"LegalHold"`
		Status  string
	}
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	hold, err := parseLegalHold(request.Status, "MalformedXML")
	if err != nil {
		return err
	}
	return e.setLock(&metadatapb.Lock{LegalHold: hold})
}

func (e *exchange) setLock(lock *metadatapb.Lock) (err error) {
	if err := e.requireObjectLock(); err != nil {
		return err
	}
	request := &metadatapb.SetLock{Key: e.key, VersionId: e.query.Get("versionId"), Lock: lock}
	if request.LockOverride, err = e.buildLockOverride(request.Key, request.VersionId); err != nil {
		return err
	}
	version, err := e.objects.SetLock(e.ctx, e.bucket, request)
	if err == nil {
		e.setVersionHeader(versionIDHeader, e.bucket, version)
	}
	return err
}

func (e *exchange) getRequestedLock() (*metadatapb.Lock, error) {
	if err := e.requireObjectLock(); err != nil {
		return nil, err
	}
	version, err := e.getRequestedVersion()
	return version.GetLock(), err
}

func newAbsentLockError(name string) error {
	return auth.Errorf(http.StatusNotFound, "NoSuchObjectLockConfiguration", "the version has no %s", name)
}

func (e *exchange) getObjectRetention() error {
	lock, err := e.getRequestedLock()
	if err != nil || modeNames[lock.GetMode()] == "" {
		return cmp.Or(err, newAbsentLockError("retention"))
	}
	result := newDocument("Retention")
	result.addText("Mode", modeNames[lock.Mode])
	result.addTime("RetainUntilDate", lock.RetainUntilUnixMs)
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (e *exchange) getObjectLegalHold() error {
	lock, err := e.getRequestedLock()
	if err != nil || legalHoldNames[lock.GetLegalHold()] == "" {
		return cmp.Or(err, newAbsentLockError("legal hold"))
	}
	result := newDocument("LegalHold")
	result.addText("Status", legalHoldNames[lock.LegalHold])
	e.writeDocument(http.StatusOK, result)
	return nil
}
