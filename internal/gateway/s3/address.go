package s3

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// SetDomains declares the endpoint's DNS names, so that exactly BUCKET.DOMAIN is a virtual-hosted request.
// Without any, the addressing style is inferred. Call it before the first request.
func (h *Handler) SetDomains(domains []string) {
	h.domains = nil
	for _, domain := range domains {
		h.domains = append(h.domains, normalizeHostName(domain))
	}
}

// resolveAddress sets the bucket name and the key from the host and the path.
func (e *exchange) resolveAddress() error {
	path := strings.TrimPrefix(e.request.URL.Path, "/")
	firstSegment, remainder, _ := strings.Cut(path, "/")
	host := normalizeHostName(e.request.Host)
	bucket, certain := matchDomain(host, e.domains)
	if e.query.IsVersion2() || declaresPathStyle(e.request) {
		bucket = "" // Signature Version 2 does not cover the host.
	} else if !certain {
		var err error
		if bucket, err = e.inferHostBucket(host, firstSegment); err != nil {
			return err
		}
	}
	if bucket != "" {
		e.bucketName, e.key = bucket, path
		return nil
	}
	if firstSegment == "" && path != "" {
		return newBadRequest("InvalidBucketName", "the bucket name in path %q is empty", e.request.URL.Path)
	}
	if firstSegment == reservedSegment {
		return newReservedPathError()
	}
	e.bucketName, e.key = firstSegment, remainder
	return nil
}

// normalizeHostName removes the port and a final dot, and converts to lower case.
func normalizeHostName(host string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
}

// isEndpointName reports whether host is known to name the gateway itself, so that no client can mean a bucket by it.
func isEndpointName(host string, domains []string) bool {
	if !strings.Contains(host, ".") || host == "s3.localhost" || slices.Contains(domains, host) {
		return true
	}
	if last := host[len(host)-1]; last < '0' || last > '9' {
		return false
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}

// matchDomain returns the bucket that host names, or "" for path style. It is not certain of
// a dotted name in an unknown domain.
func matchDomain(host string, domains []string) (bucket string, certain bool) {
	if isEndpointName(host, domains) {
		return "", true
	}
	for index := range len(host) {
		if host[index] != '.' {
			continue
		}
		// The first match is the longest domain.
		domain := host[index+1:]
		if domain == "localhost" || domain == "s3.localhost" || domain == "127.0.0.1" || slices.Contains(domains, domain) {
			return host[:index], true
		}
	}
	return "", false
}

// inferHostBucket decides the addressing style for a host in an unknown domain. The host names a bucket
// if it starts with one that the caller owns, so nobody can redirect other users' requests by creating a bucket.
// Any other host may name a mistyped or foreign bucket, so its path is never read as a bucket and a key.
func (e *exchange) inferHostBucket(host, firstSegment string) (string, error) {
	if len(e.domains) > 0 {
		return "", newUnknownDomainError(host)
	}
	clusterMap := e.objects.Member.GetMap()
	isOwned := func(bucket *clusterpb.Bucket) bool { return bucket.OwnerId == e.user.Id }
	bucket := findHostBucket(clusterMap, host, isOwned)
	if bucket == "" {
		var err error
		if clusterMap, err = e.objects.RefreshMap(e.ctx); err != nil {
			return "", err
		}
		bucket = findHostBucket(clusterMap, host, isOwned)
	}
	isUsable := func(bucket *clusterpb.Bucket) bool { return e.isAllowed(clusterMap, bucket, "", accessAnyGrant) }
	if bucket != "" {
		if other := clusterMap.GetBucket(firstSegment); other != nil && isUsable(other) {
			return "", newAmbiguityError(host, bucket, firstSegment)
		}
		return bucket, nil
	}
	if firstSegment != "" {
		return "", newUnknownDomainError(host)
	}
	if !e.isListBuckets() {
		bucket, _, _ = strings.Cut(host, ".")
	}
	return bucket, nil
}

func newUnknownDomainError(host string) error {
	return newBadRequest("InvalidRequest", "the address is ambiguous: host %q may name the gateway or a bucket; "+
		"use the gateway's IP address, or start the gateway with --http-domain for each of its DNS names", host)
}

func newAmbiguityError(host, hostBucket, pathBucket string) error {
	return newBadRequest("InvalidRequest", "the address is ambiguous: host %q names bucket %q and the path names bucket %.80q; "+
		"use the gateway's IP address, or start the gateway with --http-domain", host, hostBucket, pathBucket)
}

// findHostBucket returns the longest sequence of leading labels that names a selected bucket.
func findHostBucket(clusterMap *cluster.Map, host string, isSelected func(*clusterpb.Bucket) bool) string {
	for end := strings.LastIndexByte(host, '.'); end > 0; end = strings.LastIndexByte(host[:end], '.') {
		if bucket := clusterMap.GetBucket(host[:end]); bucket != nil && isSelected(bucket) {
			return bucket.Name
		}
	}
	return ""
}

// isListBuckets reports whether the method and query are valid for the only operation without a bucket.
func (e *exchange) isListBuckets() bool {
	return e.request.Method == http.MethodGet && listBucketsOperation.findUnknownParameter(e.query) == ""
}
