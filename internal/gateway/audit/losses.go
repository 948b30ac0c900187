package audit

import (
	"fmt"
	"time"

	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
)

// The operations of the records that mark a loss. Each has the time of the newest record that its stream has lost.
const (
	lossOperationPrefix = "AuditRecords"
	droppedOperation    = lossOperationPrefix + "Dropped"
	evictedOperation    = lossOperationPrefix + "Evicted"
)

// losses holds the times of the newest dropped and the newest evicted record, or zero.
type losses struct{ droppedUnixMs, evictedUnixMs int64 }

func (l *losses) appendRecords(buffer []byte) []byte {
	if l.droppedUnixMs != 0 {
		buffer = appendRecord(buffer, &auditpb.Record{Operation: droppedOperation, UnixMs: l.droppedUnixMs})
	}
	if l.evictedUnixMs != 0 {
		buffer = appendRecord(buffer, &auditpb.Record{Operation: evictedOperation, UnixMs: l.evictedUnixMs})
	}
	return buffer
}

// addRecord reports whether record marks a loss.
func (l *losses) addRecord(record *auditpb.Record) bool {
	switch record.Operation {
	case droppedOperation:
		l.droppedUnixMs = max(l.droppedUnixMs, record.UnixMs)
	case evictedOperation:
		l.evictedUnixMs = max(l.evictedUnixMs, record.UnixMs)
	default:
		return false
	}
	return true
}

// addWarnings names the losses in the period that matches covers. A query without a start asks only for the retained records.
func (l *losses) addWarnings(query *auditpb.Query, matches *auditpb.Matches) {
	startUnixMs := max(query.SinceUnixMs, 1)
	if matches.IsTruncated && len(matches.Records) > 0 {
		startUnixMs = max(startUnixMs, matches.Records[0].UnixMs)
	}
	addWarning := func(format string, unixMs int64) {
		if unixMs >= startUnixMs {
			matches.Warnings = append(matches.Warnings, fmt.Sprintf(format, time.UnixMilli(unixMs).UTC().Format(time.RFC3339Nano)))
		}
	}
	addWarning("it dropped records until %s, because its disk did not accept them", l.droppedUnixMs)
	if query.SinceUnixMs > 0 {
		addWarning("it evicted records until %s, to stay within --audit-capacity", l.evictedUnixMs)
	}
}
