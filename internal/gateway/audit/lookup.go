package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRecordBytes bounds the length that a reader accepts.
const maxRecordBytes = 1 << 20

var findMethod = rpc.NewMethod[auditpb.Query, auditpb.Matches]("audit.Find", rpc.Bulk)

// Serve answers the other gateways' lookups.
func (l *Log) Serve(transport *rpc.Transport) {
	findMethod.Handle(transport, func(ctx context.Context, _ rpc.NodeID, query *auditpb.Query) (*auditpb.Matches, error) {
		return l.FindRecords(ctx, query)
	})
}

func isMatch(query *auditpb.Query, record *auditpb.Record) bool {
	switch {
	case record.UnixMs < query.SinceUnixMs:
		return false
	case query.Bucket == "":
		return record.Key == ""
	default:
		return record.Bucket == query.Bucket && (record.Key == query.Key || query.IsPrefix && strings.HasPrefix(record.Key, query.Key))
	}
}

// keepNewest sorts records by time, and returns the last limit of them.
func keepNewest[Record any](records []Record, limit int, getTime func(Record) int64) (newest []Record, isTruncated bool) {
	slices.SortStableFunc(records, func(first, second Record) int { return cmp.Compare(getTime(first), getTime(second)) })
	return records[max(0, len(records)-limit):], len(records) > limit
}

// FindRecords reads the files from the newest, until it has more than query.Limit matches in each stream.
func (l *Log) FindRecords(ctx context.Context, query *auditpb.Query) (*auditpb.Matches, error) {
	matches := &auditpb.Matches{}
	l.detectAllRemovals()
	if err := l.flush(); err != nil {
		matches.Warnings = append(matches.Warnings, fmt.Sprint("its latest records are not written: ", err))
	}
	streams := []*stream{&l.changes}
	if query.Bucket != "" {
		streams = append(streams, &l.writes)
	}
	var lost losses
	for _, s := range streams {
		files, err := l.listFiles(s)
		if err != nil {
			return nil, err
		}
		matchCount := 0
		for _, file := range files {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			if matchCount > int(query.Limit) || file.ModTime().Add(time.Second).UnixMilli() < query.SinceUnixMs {
				break
			}
			found, err := scanFile(filepath.Join(l.directory, file.Name()), query, &lost)
			if err != nil {
				matches.Warnings = append(matches.Warnings, fmt.Sprintf("its file %s is damaged: %v", file.Name(), err))
			}
			matches.Records, matchCount = append(found, matches.Records...), matchCount+len(found)
		}
	}
	matches.Records, matches.IsTruncated = keepNewest(matches.Records, int(query.Limit), (*auditpb.Record).GetUnixMs)
	lost.addWarnings(query, matches)
	return matches, nil
}

// scanFile returns at least the last query.Limit+1 matches, and adds to lost.
func scanFile(path string, query *auditpb.Query, lost *losses) (records []*auditpb.Record, err error) {
	key := []byte(query.Key)
	err = readRecords(path, func(encoded []byte) error {
		if !bytes.Contains(encoded, key) && !bytes.Contains(encoded, []byte(lossOperationPrefix)) {
			return nil
		}
		record := &auditpb.Record{}
		if err := record.UnmarshalVT(encoded); err != nil {
			return err
		}
		if !lost.addRecord(record) && isMatch(query, record) {
			records = append(records[max(0, len(records)-int(query.Limit)):], record)
		}
		return nil
	})
	return records, err
}

// readRecords passes each encoded record, in a reused buffer, to visit. An absent file has none.
// A frame that a crash has cut short ends the file, and is no error.
func readRecords(path string, visit func(encoded []byte) error) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	decoder, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var encoded []byte
	for reader := bufio.NewReader(decoder); ; {
		size, err := binary.ReadUvarint(reader)
		if err == nil && size > maxRecordBytes {
			err = fmt.Errorf("a record has %d bytes, expected at most %d", size, maxRecordBytes)
		} else if err == nil {
			encoded = slices.Grow(encoded[:0], int(size))[:size]
			_, err = io.ReadFull(reader, encoded)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(encoded); err != nil {
			return err
		}
	}
}

// FetchRecords merges the matches of all gateways, by their own clocks.
func FetchRecords(ctx context.Context, member *cluster.Member, query *auditpb.Query) *api.AuditReport {
	report := &api.AuditReport{Records: []api.AuditRecord{}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, gateway := range member.GetMap().ListNodes(clusterpb.Role_ROLE_GATEWAY) {
		if gateway.State == clusterpb.NodeState_NODE_STATE_REMOVED {
			continue
		}
		calls.Go(func() {
			matches, err := findMethod.Call(ctx, member.GetTransport(), rpc.NodeID(gateway.Id), query)
			if err != nil {
				matches = &auditpb.Matches{Warnings: []string{fmt.Sprint("it does not answer: ", err)}}
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, warning := range matches.Warnings {
				report.Warnings = append(report.Warnings, fmt.Sprintf("gateway %s: %s", gateway.Name, warning))
			}
			report.Truncated = report.Truncated || matches.IsTruncated
			for _, record := range matches.Records {
				report.Records = append(report.Records, api.AuditRecord{
					Time: time.UnixMilli(record.UnixMs).UTC(), User: record.User, Operation: record.Operation, Bucket: record.Bucket, Key: record.Key,
					Status: int(record.Status), Detail: record.Detail, RequestID: record.RequestId, Address: record.Address, Gateway: gateway.Name,
				})
			}
		})
	}
	calls.Wait()
	records, isTruncated := keepNewest(report.Records, int(query.Limit), func(record api.AuditRecord) int64 { return record.Time.UnixMilli() })
	report.Records, report.Truncated = records, report.Truncated || isTruncated
	report.Warnings = append(report.Warnings, describeLostLogs(member.GetMap(), query)...)
	slices.Sort(report.Warnings)
	return report
}
