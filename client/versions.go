package client

import (
	"context"
	"encoding/xml"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// Versioning is the versioning state of a bucket. It is empty if versioning has never been enabled.
type Versioning string

// The states that SetVersioning accepts.
const (
	VersioningEnabled   Versioning = "Enabled"
	VersioningSuspended Versioning = "Suspended"
)

type versioningConfiguration struct {
	XMLName xml.Name `xml:"VersioningConfiguration"`
	Status  Versioning
}

// VersionInfo describes a version, a delete marker or a common prefix.
type VersionInfo struct {
	ObjectInfo
	VersionID      string `xml:"VersionId"`
	IsLatest       bool
	IsDeleteMarker bool `xml:"-"`
}

// fetchBucketResource sends body, unless it is nil, to a bucket with the given query.
func (c *Client) fetchBucketResource(ctx context.Context, method, bucket string, query url.Values, body, reply any) error {
	r, err := newBucketRequest(method, bucket)
	if err == nil && body != nil {
		r.data, err = xml.Marshal(body)
	}
	if err != nil {
		return err
	}
	r.query = query
	return c.fetchXML(ctx, r, reply)
}

// SetVersioning enables or suspends versioning. Only the bucket's owner and administrators may call it.
func (c *Client) SetVersioning(ctx context.Context, bucket string, state Versioning) error {
	return c.fetchBucketResource(ctx, http.MethodPut, bucket, url.Values{"versioning": {""}}, versioningConfiguration{Status: state}, nil)
}

// GetVersioning returns a bucket's versioning state.
func (c *Client) GetVersioning(ctx context.Context, bucket string) (Versioning, error) {
	var reply versioningConfiguration
	err := c.fetchBucketResource(ctx, http.MethodGet, bucket, url.Values{"versioning": {""}}, nil, &reply)
	return reply.Status, err
}

// DeleteVersion permanently deletes a version or a delete marker. Only the bucket's owner and administrators may call it.
func (c *Client) DeleteVersion(ctx context.Context, bucket, key, versionID string) error {
	r, err := newObjectRequest(http.MethodDelete, bucket, key)
	if err != nil {
		return err
	}
	r.query = url.Values{"versionId": {versionID}}
	return c.fetchXML(ctx, r, nil)
}

type versionPage struct {
	IsTruncated       bool
	NextKeyMarker     string
	NextVersionMarker string   `xml:"NextVersionIdMarker"`
	Prefixes          []string `xml:"CommonPrefixes>Prefix"`
	// Elements keeps versions and delete markers in their order.
	Elements []struct {
		XMLName xml.Name
		VersionInfo
	} `xml:",any"`
}

func (p *versionPage) decodeEntries() (entries []VersionInfo, err error) {
	for _, element := range p.Elements {
		if element.IsDeleteMarker = element.XMLName.Local == "DeleteMarker"; element.IsDeleteMarker || element.XMLName.Local == "Version" {
			element.ETag = unquoteETag(element.ETag)
			entries = append(entries, element.VersionInfo)
		}
	}
	for _, prefix := range p.Prefixes {
		entries = append(entries, VersionInfo{ObjectInfo: ObjectInfo{Key: prefix, IsPrefix: true}})
	}
	for index := range entries {
		if entries[index].Key, err = url.QueryUnescape(entries[index].Key); err != nil {
			return nil, fmt.Errorf("decode key in version listing: %w", err)
		}
	}
	slices.SortStableFunc(entries, func(a, b VersionInfo) int { return strings.Compare(a.Key, b.Key) })
	p.NextKeyMarker, err = url.QueryUnescape(p.NextKeyMarker)
	return entries, err
}

// ListVersions yields versions, delete markers and common prefixes by key, each key's newest first. An error ends the sequence.
func (c *Client) ListVersions(ctx context.Context, bucket string, options ListOptions) iter.Seq2[VersionInfo, error] {
	return func(yield func(VersionInfo, error) bool) {
		for page := (versionPage{IsTruncated: true, NextKeyMarker: options.StartAfter}); page.IsTruncated; {
			query := url.Values{
				"versions": {""}, "encoding-type": {"url"}, "prefix": {options.Prefix}, "delimiter": {options.Delimiter},
				"key-marker": {page.NextKeyMarker}, "version-id-marker": {page.NextVersionMarker},
			}
			page = versionPage{}
			var entries []VersionInfo
			err := c.fetchBucketResource(ctx, http.MethodGet, bucket, query, nil, &page)
			if err == nil {
				entries, err = page.decodeEntries()
			}
			if err != nil {
				yield(VersionInfo{}, err)
				return
			}
			if slices.ContainsFunc(entries, func(entry VersionInfo) bool { return !yield(entry, nil) }) {
				return
			}
		}
	}
}
