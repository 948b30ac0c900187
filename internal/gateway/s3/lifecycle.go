package s3

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	maxRuleIDBytes          = 255
	maxNewerNoncurrentCount = 100
	// maxLifecycleDays keeps every expiry time within the range of time.Duration.
	maxLifecycleDays = 100_000
)

// lifecycleRule has slices for its elements, because encoding/xml would silently merge a repeated one.
type lifecycleRule struct {
	ID, Status string
	Prefix     []string
	Filter     []struct {
		Prefix  []string
		Unknown unknownElements `xml:",any"`
	}
	Expiration []struct {
		Days                      []int64
		ExpiredObjectDeleteMarker bool
		Unknown                   unknownElements `xml:",any"`
	}
	NoncurrentVersionExpiration []struct {
		NoncurrentDays          int64
		NewerNoncurrentVersions *int64
		Unknown                 unknownElements `xml:",any"`
	}
	AbortIncompleteMultipartUpload []struct {
		DaysAfterInitiation int64
		Unknown             unknownElements `xml:",any"`
	}
	Unknown unknownElements `xml:",any"`
}

func checkRuleNumber(name string, value, maximum int64) error {
	if value < 1 || value > maximum {
		return newBadRequest("InvalidArgument", "%s is %d; expected 1 to %d", name, value, maximum)
	}
	return nil
}

func (r *lifecycleRule) convertRule() (*clusterpb.LifecycleRule, error) {
	rule := &clusterpb.LifecycleRule{Id: cmp.Or(r.ID, rand.Text()), Enabled: r.Status == "Enabled", LegacyPrefix: len(r.Prefix) > 0}
	prefixes, err := r.Prefix, r.Unknown.checkEmpty("a lifecycle rule")
	for _, filter := range r.Filter {
		prefixes, err = append(prefixes, filter.Prefix...), cmp.Or(err, filter.Unknown.checkEmpty("a lifecycle filter"))
	}
	for _, action := range r.Expiration {
		rule.ExpireDeleteMarkers, err = action.ExpiredObjectDeleteMarker, cmp.Or(err, action.Unknown.checkEmpty("Expiration"))
		for _, days := range action.Days {
			rule.ExpirationDays, err = uint32(days), cmp.Or(err, checkRuleNumber("Days", days, maxLifecycleDays))
		}
		if len(action.Days) > 1 || len(action.Days) > 0 && action.ExpiredObjectDeleteMarker {
			err = newBadRequest("MalformedXML",
				"Expiration of rule %q must have either one Days or ExpiredObjectDeleteMarker", r.ID)
		}
	}
	for _, action := range r.NoncurrentVersionExpiration {
		rule.NoncurrentDays = uint32(action.NoncurrentDays)
		err = cmp.Or(err, action.Unknown.checkEmpty("NoncurrentVersionExpiration"), checkRuleNumber("NoncurrentDays", action.NoncurrentDays, maxLifecycleDays))
		if count := action.NewerNoncurrentVersions; count != nil {
			rule.NewerNoncurrentCount, err = uint32(*count), cmp.Or(err, checkRuleNumber("NewerNoncurrentVersions", *count, maxNewerNoncurrentCount))
		}
	}
	for _, action := range r.AbortIncompleteMultipartUpload {
		rule.AbortUploadDays = uint32(action.DaysAfterInitiation)
		err = cmp.Or(err, action.Unknown.checkEmpty("AbortIncompleteMultipartUpload"), checkRuleNumber("DaysAfterInitiation", action.DaysAfterInitiation, maxLifecycleDays))
	}
	switch actionCount := max(len(r.Expiration), len(r.NoncurrentVersionExpiration), len(r.AbortIncompleteMultipartUpload)); {
	case len(r.ID) > maxRuleIDBytes:
		return nil, newBadRequest("InvalidArgument", "a rule ID has %d bytes; the limit is %d", len(r.ID), maxRuleIDBytes)
	case !rule.Enabled && r.Status != "Disabled":
		return nil, newBadRequest("MalformedXML", "Status of rule %q is %.80q; expected Enabled or Disabled", r.ID, r.Status)
	case err != nil:
		return nil, err
	case len(r.Prefix)+len(r.Filter) != 1 || len(prefixes) > 1 || actionCount > 1:
		return nil, newBadRequest("MalformedXML", "rule %q must have exactly one Filter or Prefix, and each action at most once", r.ID)
	case actionCount == 0:
		return nil, newBadRequest("InvalidRequest", "rule %q has no action", r.ID)
	}
	rule.Prefix = cmp.Or(prefixes...)
	return rule, validateKey(rule.Prefix)
}

func (e *exchange) putBucketLifecycle() error {
	var request struct {
		XMLName xml.Name        `xml:"LifecycleConfiguration"`
		Rules   []lifecycleRule `xml:"Rule"`
		Unknown unknownElements `xml:",any"`
	}
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	if err := request.Unknown.checkEmpty("LifecycleConfiguration"); err != nil {
		return err
	}
	if count := len(request.Rules); count == 0 || count > cluster.MaxLifecycleRuleCount {
		return newBadRequest("MalformedXML", "the configuration has %d rules; expected 1 to %d", count, cluster.MaxLifecycleRuleCount)
	}
	var rules []*clusterpb.LifecycleRule
	usedIDs := map[string]bool{}
	for index := range request.Rules {
		rule, err := request.Rules[index].convertRule()
		if err != nil {
			return err
		}
		if usedIDs[rule.Id] {
			return newBadRequest("InvalidArgument", "rule ID %q is repeated", rule.Id)
		}
		rules, usedIDs[rule.Id] = append(rules, rule), true
	}
	err := e.objects.SetLifecycle(e.ctx, e.bucket, rules)
	if rpc.GetCode(err) == rpc.Invalid {
		return newBadRequest("InvalidArgument", "%v", err)
	}
	return err
}

func (e *exchange) deleteBucketLifecycle() error {
	return e.answerNoContent(e.objects.SetLifecycle(e.ctx, e.bucket, nil))
}

func (e *exchange) getBucketLifecycle() error {
	if err := e.confirmConfiguration(); err != nil {
		return err
	}
	if len(e.bucket.LifecycleRules) == 0 {
		return auth.Errorf(http.StatusNotFound, "NoSuchLifecycleConfiguration", "bucket %q has no lifecycle configuration", e.bucketName)
	}
	result := newDocument("LifecycleConfiguration")
	for _, rule := range e.bucket.LifecycleRules {
		result.addLifecycleRule(rule)
	}
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (d *document) addLifecycleRule(rule *clusterpb.LifecycleRule) {
	addParent := func(name string, isPresent bool, addChildren func()) {
		if isPresent {
			d.openElement(name)
			addChildren()
			d.closeElement(name)
		}
	}
	d.openElement("Rule")
	d.addText("ID", rule.Id)
	if rule.LegacyPrefix {
		d.addText("Prefix", rule.Prefix)
	}
	addParent("Filter", !rule.LegacyPrefix, func() { d.addText("Prefix", rule.Prefix) })
	d.addText("Status", map[bool]string{true: "Enabled", false: "Disabled"}[rule.Enabled])
	// A rule without another action had ExpiredObjectDeleteMarker false, and needs it to be valid.
	hasOtherAction := rule.ExpirationDays+rule.NoncurrentDays+rule.AbortUploadDays > 0
	addParent("Expiration", rule.ExpireDeleteMarkers || !hasOtherAction, func() {
		d.addBoolean("ExpiredObjectDeleteMarker", rule.ExpireDeleteMarkers)
	})
	addParent("Expiration", rule.ExpirationDays > 0, func() { d.addInteger("Days", int64(rule.ExpirationDays)) })
	addParent("NoncurrentVersionExpiration", rule.NoncurrentDays > 0, func() {
		d.addInteger("NoncurrentDays", int64(rule.NoncurrentDays))
		if rule.NewerNoncurrentCount > 0 {
			d.addInteger("NewerNoncurrentVersions", int64(rule.NewerNoncurrentCount))
		}
	})
	addParent("AbortIncompleteMultipartUpload", rule.AbortUploadDays > 0, func() { d.addInteger("DaysAfterInitiation", int64(rule.AbortUploadDays)) })
	d.closeElement("Rule")
}

// setExpirationHeader names the earliest time at which a rule expires version. It does nothing for a part.
func (e *exchange) setExpirationHeader(version *metadatapb.Object) {
	rule := maintenance.FindExpirationRule(e.bucket.GetLifecycleRules(), e.key)
	if rule == nil || !version.IsCurrent() || e.query.Has("uploadId") {
		return
	}
	date := maintenance.ComputeExpiry(version.ModifiedUnixMs, rule.ExpirationDays).UTC().Format(http.TimeFormat)
	e.setHeader("x-amz-expiration", fmt.Sprintf("expiry-date=%q, rule-id=%q", date, url.PathEscape(rule.Id)))
}
