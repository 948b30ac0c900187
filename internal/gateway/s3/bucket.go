package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// defaultRegion is reported to clients that ask. Requests may be signed for any region.
	defaultRegion     = "us-east-1"
	maxBucketsPerPage = 10000
)

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)

func validateBucketName(name string) error {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 || !bucketNamePattern.MatchString(name) {
		return newBadRequest("InvalidBucketName", "bucket name %.80q is invalid; expected a DNS name of 3 to 63 lower-case letters, digits, hyphens and dots that is not an IP address", name)
	}
	return nil
}

func (e *exchange) createBucket() error {
	if err := validateBucketName(e.bucketName); err != nil {
		return err
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Unknown            []struct{ XMLName xml.Name } `xml:",any"`
	}
	if err := e.readCheckedXML(&configuration, true); err != nil {
		return err
	}
	if len(configuration.Unknown) > 0 {
		return newNotImplemented("CreateBucket with the element %q", configuration.Unknown[0].XMLName.Local)
	}
	var lock *clusterpb.ObjectLock
	if strings.EqualFold(e.getHeader(bucketLockHeader), "true") {
		lock = new(clusterpb.ObjectLock)
	}
	_, err := e.objects.CreateBucketWithLock(e.ctx, e.bucketName, e.user.Id, lock)
	if errors.Is(err, object.ErrBucketExists) {
		existing, resolveErr := e.objects.ResolveBucket(e.ctx, e.bucketName)
		if resolveErr == nil && existing.OwnerId == e.user.Id {
			// S3 lets the owner repeat the creation in this region only.
			lacksLock := lock != nil && existing.ObjectLock == nil
			if !lacksLock && strings.Contains(e.getHeader("Authorization"), "/"+defaultRegion+"/s3/") {
				return nil
			}
			return auth.Errorf(http.StatusConflict, "BucketAlreadyOwnedByYou", "bucket %q already exists, and you own it", e.bucketName)
		}
	}
	if err == nil {
		e.setHeader("Location", "/"+e.bucketName)
	}
	return err
}

func (e *exchange) deleteBucket() error {
	return e.answerNoContent(e.objects.DeleteBucket(e.ctx, e.bucket))
}

// confirmBucket authorizes an operation that reaches no shard, where no fence would expose a stale map.
func (e *exchange) confirmBucket() (err error) {
	if e.bucket, err = e.openFreshBucket(e.bucketName, "", accessAnyGrant); err != nil {
		return err
	}
	return checkExpectedOwner(e.bucket, e.getHeader("X-Amz-Expected-Bucket-Owner"))
}

func (e *exchange) headBucket() error {
	e.setHeader("x-amz-bucket-region", defaultRegion)
	return e.confirmBucket()
}

// getBucketLocation answers with the empty constraint, which means defaultRegion.
func (e *exchange) getBucketLocation() error {
	if err := e.confirmBucket(); err != nil {
		return err
	}
	e.writeDocument(http.StatusOK, newDocument("LocationConstraint"))
	return nil
}

func (e *exchange) listBuckets() error {
	limit, err := parseLimit("max-buckets", e.query.Get("max-buckets"), maxBucketsPerPage)
	if err != nil {
		return err
	}
	current, err := e.objects.RefreshMap(e.ctx)
	if err != nil {
		return err
	}
	prefix, startAfter := e.query.Get("prefix"), e.query.Get("continuation-token")
	var buckets []*clusterpb.Bucket
	for _, bucket := range current.ListBuckets() {
		if (cluster.IsBucketManager(e.user, bucket) || current.HasGrant(e.user, bucket)) && strings.HasPrefix(bucket.Name, prefix) && bucket.Name > startAfter {
			buckets = append(buckets, bucket)
		}
	}
	slices.SortFunc(buckets, func(a, b *clusterpb.Bucket) int { return strings.Compare(a.Name, b.Name) })

	result := newDocument("ListAllMyBucketsResult")
	result.addUser("Owner", e.user)
	// A client that sets no limit does not expect pages.
	if limit > 0 && len(buckets) > limit && e.query.Has("max-buckets") {
		buckets = buckets[:limit]
		result.addText("ContinuationToken", buckets[limit-1].Name)
	}
	result.addOptionalText("Prefix", prefix)
	result.openElement("Buckets")
	for _, bucket := range buckets {
		result.openElement("Bucket")
		result.addText("Name", bucket.Name)
		result.addTime("CreationDate", bucket.CreatedUnixMs)
		result.closeElement("Bucket")
	}
	result.closeElement("Buckets")
	e.writeDocument(http.StatusOK, result)
	return nil
}

func formatUserID(id uint64) string { return strconv.FormatUint(id, 10) }

// getBucketOwner returns the user who owns the bucket and all its objects, or nil.
func (e *exchange) getBucketOwner() *clusterpb.User {
	return e.objects.Member.GetMap().GetUser(e.bucket.OwnerId)
}

func (d *document) addUser(name string, user *clusterpb.User) {
	if user == nil {
		return
	}
	d.openElement(name)
	d.addText("ID", formatUserID(user.Id))
	d.addText("DisplayName", user.Name)
	d.closeElement(name)
}
