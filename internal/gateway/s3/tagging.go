package s3

import (
	"encoding/xml"
	"net/http"
	"slices"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	maxTagCount       = 10
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

func parseTaggingHeader(text string) ([]*metadatapb.Pair, error) {
	if text == "" {
		return nil, nil
	}
	parameters, err := auth.ParseQuery(nil, text)
	if err != nil {
		return nil, newBadRequest("InvalidTag", "x-amz-tagging is not a valid query string: %v", err)
	}
	var tags []*metadatapb.Pair
	for _, parameter := range parameters {
		tags = append(tags, &metadatapb.Pair{Name: parameter.Name, Value: parameter.Value})
	}
	return tags, normalizeTags(tags)
}

// normalizeTags validates tags and sorts them by key.
func normalizeTags(tags []*metadatapb.Pair) error {
	if len(tags) > maxTagCount {
		return newBadRequest("InvalidTag", "the object has %d tags; the limit is %d", len(tags), maxTagCount)
	}
	slices.SortFunc(tags, comparePairs)
	for index, tag := range tags {
		switch {
		case tag.Name == "" || utf8.RuneCountInString(tag.Name) > maxTagKeyLength || utf8.RuneCountInString(tag.Value) > maxTagValueLength:
			return newBadRequest("InvalidTag", "tag %.140q: expected a key of 1 to %d characters and a value of at most %d", tag.Name, maxTagKeyLength, maxTagValueLength)
		case replaceInvalidXML(tag.Name) != tag.Name || replaceInvalidXML(tag.Value) != tag.Value:
			return newBadRequest("InvalidTag", "tag %q contains a control character or invalid UTF-8", tag.Name)
		case index > 0 && tags[index-1].Name == tag.Name:
			return newBadRequest("InvalidTag", "tag %q is repeated", tag.Name)
		}
	}
	return nil
}

func (e *exchange) getObjectTagging() error {
	version, err := e.getRequestedVersion()
	if err != nil {
		return err
	}
	e.setVersionHeader(versionIDHeader, e.bucket, version)
	result := newDocument("Tagging")
	result.openElement("TagSet")
	for _, tag := range version.Attributes.GetTags() {
		result.openElement("Tag")
		result.addText("Key", tag.Name)
		result.addText("Value", tag.Value)
		result.closeElement("Tag")
	}
	result.closeElement("TagSet")
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (e *exchange) putObjectTagging() error {
	var request struct {
		XMLName xml.Name                      `xml:"Tagging"`
		Tags    []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	var tags []*metadatapb.Pair
	for _, tag := range request.Tags {
		tags = append(tags, &metadatapb.Pair{Name: tag.Key, Value: tag.Value})
	}
	if err := normalizeTags(tags); err != nil {
		return err
	}
	return e.setTags(tags)
}

func (e *exchange) deleteObjectTagging() error {
	return e.answerNoContent(e.setTags(nil))
}

func (e *exchange) setTags(tags []*metadatapb.Pair) error {
	version, err := e.objects.SetVersionTags(e.ctx, e.bucket, &metadatapb.SetTags{Key: e.key, Tags: tags, VersionId: e.query.Get("versionId")})
	if err == nil {
		e.setVersionHeader(versionIDHeader, e.bucket, version)
	}
	return err
}
