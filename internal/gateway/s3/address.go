package s3

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// SetDomains declares the endpoint's DNS names, so that exactly BUCKET.DOMAIN is a virtual-hosted request.
// Call it before the first request.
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
		// Bucket names may have dots, so any number of the host's labels may be the bucket.
		return newUnknownDomainError(host)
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

func newUnknownDomainError(host string) error {
	return newBadRequest("InvalidRequest", "the address is ambiguous: host %q may name the gateway or a bucket; "+
		"use the gateway's IP address, or start the gateway with --http-domain for each of its DNS names", host)
}
