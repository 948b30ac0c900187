package client

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const maxPageEntryCount = 1000

// listingPage is a ListBucketResult. Objects and common prefixes are in the document's order.
type listingPage struct {
	entries   []ObjectInfo
	truncated bool
	nextToken string
}

// decodeListing decodes a gateway's reply to ListObjectsV2 with encoding-type=url. Such a reply has no entity outside
// ETags, so one pass over the tags suffices. encoding/xml takes longer than the gateway and all shards together.
func decodeListing(document string) (page listingPage, err error) {
	if !strings.HasSuffix(strings.TrimSpace(document), "</ListBucketResult>") {
		return page, errors.New("the document does not end with </ListBucketResult>")
	}
	page.entries = make([]ObjectInfo, 0, min(len(document)/len("<CommonPrefixes></CommonPrefixes>"), maxPageEntryCount))
	var entry *ObjectInfo
	for element := range strings.SplitSeq(document, "<") {
		switch tag, text, _ := strings.Cut(element, ">"); {
		case tag == "Contents" || tag == "CommonPrefixes":
			page.entries = append(page.entries, ObjectInfo{IsPrefix: tag != "Contents"})
			entry = &page.entries[len(page.entries)-1]
		case tag == "/Contents" || tag == "/CommonPrefixes":
			if entry == nil || entry.Key == "" {
				return page, fmt.Errorf("<%s> ends an entry without a key", tag)
			}
			entry = nil
		case entry != nil:
			if err := entry.setListedField(tag, text); err != nil {
				return page, fmt.Errorf("<%s> is %q: %w", tag, text, err)
			}
		case tag == "IsTruncated":
			page.truncated = text == "true"
		case tag == "NextContinuationToken":
			page.nextToken = strings.Clone(text)
		}
	}
	return page, nil
}

// setListedField clones text, so that an entry does not keep its whole document in memory.
func (o *ObjectInfo) setListedField(tag, text string) (err error) {
	switch tag {
	case "Key", "Prefix":
		if strings.Contains(text, "&") {
			return errors.New("expected percent-encoding")
		}
		o.Key, err = url.QueryUnescape(strings.Clone(text))
	case "Size":
		o.Size, err = strconv.ParseInt(text, 10, 64)
	case "ETag":
		o.ETag = strings.Clone(unquoteETag(strings.TrimSuffix(strings.TrimPrefix(text, "&quot;"), "&quot;")))
	case "LastModified":
		o.ModifiedAt, err = time.Parse(time.RFC3339, text)
	}
	return err
}
