package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	maxDeleteKeys = 1000
	// deleteMemoryBytes estimates the goroutine and the queued request of one key.
	deleteMemoryBytes = 16 << 10
)

func (e *exchange) deleteObject() error {
	condition, err := parseWriteCondition(e.request.Header)
	if err != nil {
		return err
	}
	request := &metadatapb.DeleteObject{Key: e.key, Condition: condition, VersionId: e.query.Get("versionId")}
	if err := e.addVersionCondition(request); err != nil {
		return err
	}
	version, err := e.deleteVersion(request)
	if errors.Is(err, metadata.ErrPartChanged) {
		// The version is not current. This read only selects the status.
		_, err = e.objects.GetObject(e.ctx, e.bucket, e.key)
		return cmp.Or[error](err, errOtherVersion)
	} else if errors.Is(err, metadata.ErrPreconditionFailed) && request.Condition.GetSourceBlobId() != nil {
		return metadata.ErrNoSuchKey // The current version is a delete marker.
	} else if err != nil {
		return err
	}
	if version.GetDeleteMarker() {
		e.setHeader(deleteMarkerHeader, "true")
		request.VersionId = version.FormatVersionID()
	}
	if request.VersionId != "" {
		e.setHeader(versionIDHeader, request.VersionId)
	}
	return e.answerNoContent(nil)
}

var errOtherVersion = conditionError{strings.ToLower(api.IfVersionHeader), metadata.ErrPreconditionFailed}

// addVersionCondition makes request fail with ErrPartChanged unless the version that the header names is still current.
func (e *exchange) addVersionCondition(request *metadatapb.DeleteObject) error {
	if e.request.Header[api.IfVersionHeader] == nil {
		return nil
	}
	if request.VersionId != "" || request.Condition != nil {
		return newNotImplemented("%s with a version ID or another condition", errOtherVersion.header)
	}
	id := metadatapb.ParseVersion(e.getHeader(api.IfVersionHeader))
	if id == nil {
		return errOtherVersion
	}
	request.Condition = &metadatapb.Condition{SourceBlobId: id}
	return nil
}

// answerNoContent answers 204 if err is nil.
func (e *exchange) answerNoContent(err error) error {
	if err == nil {
		e.response.WriteHeader(http.StatusNoContent)
	}
	return err
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []deleteEntry `xml:"Object"`
}

type deleteEntry struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      *string
	Unknown   []struct{ XMLName xml.Name } `xml:",any"`
}

func (entry *deleteEntry) parseCondition() (*metadatapb.Condition, error) {
	if entry.Key == "" {
		return nil, newBadRequest("InvalidArgument", "the key is empty")
	}
	if err := validateKey(entry.Key); err != nil {
		return nil, err
	}
	if len(entry.Unknown) > 0 {
		return nil, newNotImplemented("deletion with the element %q", entry.Unknown[0].XMLName.Local)
	}
	if entry.VersionID != "" {
		if err := checkVersionID(entry.VersionID); err != nil {
			return nil, err
		}
	}
	if entry.ETag == nil {
		return nil, nil
	}
	return parseETagCondition(*entry.ETag)
}

// deleteObjects deletes all keys at once, so that the metadata client sends one batch to each shard.
func (e *exchange) deleteObjects() error {
	var request deleteRequest
	if err := e.readCheckedXML(&request, false); err != nil {
		return err
	}
	if count := len(request.Objects); count == 0 || count > maxDeleteKeys {
		return newBadRequest("MalformedXML", "the request names %d keys; expected 1 to %d", count, maxDeleteKeys)
	}
	if err := e.ticket.ReserveMemory(e.ctx, admission.Documents, int64(len(request.Objects))*deleteMemoryBytes); err != nil {
		return err
	}
	outcomes, err := e.authorizeDeletions(request.Objects)
	if err != nil {
		return err
	}
	versions := make([]*metadatapb.Object, len(request.Objects))
	entryCounts := map[[2]string]int{}
	var targets []string
	for _, entry := range request.Objects {
		entryCounts[[2]string{entry.Key, entry.VersionID}]++
		targets = append(targets, entry.Key, entry.VersionID)
	}
	if len(request.Objects) > 1 {
		e.attempt.IdentifyBatch(targets)
	}
	var deletions sync.WaitGroup
	for index := range request.Objects {
		if outcomes[index] != nil {
			continue
		}
		entry := &request.Objects[index]
		var condition *metadatapb.Condition
		if condition, outcomes[index] = entry.parseCondition(); outcomes[index] == nil {
			deletions.Go(func() {
				versions[index], outcomes[index] = e.deleteVersion(&metadatapb.DeleteObject{
					Key: entry.Key, Condition: condition, VersionId: entry.VersionID, IsRepeated: entryCounts[[2]string{entry.Key, entry.VersionID}] > 1,
				})
			})
		}
	}
	deletions.Wait()
	e.auditDeletions(request.Objects, outcomes)

	// Clients retry a 503 but overlook errors inside a 200, so an unknown outcome fails the whole request.
	// An overtaken entry has a known outcome, and a resend without an ID would apply the others twice.
	hasSuccess := slices.Contains(outcomes, nil)
	for _, err := range outcomes {
		if err == nil || hasSuccess && errors.Is(err, metadata.ErrOvertaken) {
			continue
		}
		failure := classifyError(err)
		if isUnknownOutcome(failure) || failure.Code == "NoSuchBucket" && !hasSuccess {
			return err
		}
	}
	result := newDocument("DeleteResult")
	for index, err := range outcomes {
		if err == nil && request.Quiet {
			continue
		}
		element := "Deleted"
		if err != nil {
			element = "Error"
		}
		result.openElement(element)
		result.addText("Key", request.Objects[index].Key)
		result.addOptionalText("VersionId", request.Objects[index].VersionID)
		if versions[index].GetDeleteMarker() {
			result.addBoolean("DeleteMarker", true)
			result.addText("DeleteMarkerVersionId", versions[index].FormatVersionID())
		}
		if err != nil {
			failure := classifyError(err)
			result.addText("Code", failure.Code)
			result.addText("Message", failure.Message)
		}
		result.closeElement(element)
	}
	e.writeDocument(http.StatusOK, result)
	return nil
}
