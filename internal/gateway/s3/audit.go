package s3

import (
	"net/http"

	"github.com/mobula-store/mobula/internal/gateway/monitor"
)

// auditOperation adds the change that selected makes, if it makes one. DeleteObjects adds its own.
func (e *exchange) auditOperation(selected *operation) {
	change := monitor.Change{Bucket: e.bucketName, Key: e.key}
	switch selected.name {
	case "PutObject", "CopyObject", "CompleteMultipartUpload":
		change.IsWrite = true
	case "UploadPart", "UploadPartCopy", "CreateMultipartUpload", "DeleteObjects":
		return
	default:
		if selected.method == http.MethodGet || selected.method == http.MethodHead {
			return
		}
		change.Detail = describeVersion(e.query.Get("versionId"))
	}
	e.monitored.AddChange(change)
}

func describeVersion(versionID string) string {
	if versionID == "" {
		return ""
	}
	return "version " + versionID
}

// auditDeletions adds each key that was deleted, or may have been.
func (e *exchange) auditDeletions(entries []deleteEntry, outcomes []error) {
	for index, err := range outcomes {
		if err == nil || isUnknownOutcome(classifyError(err)) {
			e.monitored.AddChange(monitor.Change{Bucket: e.bucketName, Key: entries[index].Key, Detail: describeVersion(entries[index].VersionID)})
		}
	}
}
