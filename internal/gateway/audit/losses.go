package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
)

// The operations of the records that mark a loss. Each has the time of the newest record that its stream has lost.
const (
	lossOperationPrefix = "AuditRecords"
	droppedOperation    = lossOperationPrefix + "Dropped"
	evictedOperation    = lossOperationPrefix + "Evicted"
	removedOperation    = lossOperationPrefix + "Removed"
)

// losses holds the times of the newest dropped, evicted and removed record, or zero.
type losses struct{ droppedUnixMs, evictedUnixMs, removedUnixMs int64 }

// getTime returns the field for operation, or nil if that marks no loss.
func (l *losses) getTime(operation string) (unixMs *int64) {
	switch operation {
	case droppedOperation:
		return &l.droppedUnixMs
	case evictedOperation:
		return &l.evictedUnixMs
	case removedOperation:
		return &l.removedUnixMs
	default:
		return nil
	}
}

func (l *losses) appendRecords(buffer []byte) []byte {
	for _, operation := range []string{droppedOperation, evictedOperation, removedOperation} {
		if unixMs := *l.getTime(operation); unixMs != 0 {
			buffer = appendRecord(buffer, &auditpb.Record{Operation: operation, UnixMs: unixMs})
		}
	}
	return buffer
}

// addRecord reports whether record marks a loss.
func (l *losses) addRecord(record *auditpb.Record) bool {
	unixMs := l.getTime(record.Operation)
	if unixMs != nil {
		*unixMs = max(*unixMs, record.UnixMs)
	}
	return unixMs != nil
}

// addWarnings names the losses in the period that matches covers. A query without a start asks only for the
// retained records, so it covers the time since its first match. Another user's later record may have been evicted.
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
	addWarning("its records until %s were moved or deleted from its audit directory; a later --since excludes them",
		l.removedUnixMs)
	if query.SinceUnixMs > 0 || len(matches.Records) > 0 && matches.Records[0].UnixMs < l.evictedUnixMs {
		addWarning("it evicted records until %s, to stay within --audit-capacity", l.evictedUnixMs)
	}
}

// LoadStartTime returns when the log in directory began, which is now if it has no intact start file. The gateway
// registers that time, so that the map notices a replaced log. The time is valid also with an error.
func LoadStartTime(directory string) (unixMs int64, _ error) {
	path := filepath.Join(directory, "start")
	text, _ := os.ReadFile(path) // An unreadable file is a damaged one.
	if unixMs, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return unixMs, nil
	}
	unixMs = time.Now().UnixMilli()
	if err := durable.CreateDirectory(vfs.Default, directory); err != nil {
		return unixMs, err
	}
	return unixMs, durable.ReplaceFile(vfs.Default, path, strconv.AppendInt(nil, unixMs, 10))
}

// describeLostLogs names the gateways that have lost their whole log since the start of query.
func describeLostLogs(clusterMap *cluster.Map, query *auditpb.Query) (warnings []string) {
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		addWarning := func(event string, unixMs int64) {
			if node.HasRole(clusterpb.Role_ROLE_GATEWAY) && unixMs >= max(query.SinceUnixMs, 1) {
				warnings = append(warnings, fmt.Sprintf("gateway %s: %s at %s, with its records; a later --since excludes them",
					node.Name, event, time.UnixMilli(unixMs).UTC().Format(time.RFC3339)))
			}
		}
		addWarning("it was removed", node.RemovedUnixMs)
		addWarning("its audit directory was replaced", node.AuditReplacedUnixMs)
	}
	return warnings
}
