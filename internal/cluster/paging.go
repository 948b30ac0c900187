package cluster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxDeltaBytes bounds the rows of one message. A larger map is read in pages.
const maxDeltaBytes = 8 << 20

func sumRowBytes(rows []*clusterpb.Row) (size int) {
	for _, row := range rows {
		size += row.SizeVT()
	}
	return size
}

// buildPage returns the published rows from cursor.PageStart on. The caller holds s.mutex.
func (s *stateMachine) buildPage(cursor *clusterpb.MapCursor) *clusterpb.MapDelta {
	page, size := &clusterpb.MapDelta{Version: s.getVersion()}, 0
	keys := slices.Sorted(maps.Keys(s.rows))
	first, _ := slices.BinarySearch(keys, string(cursor.PageStart))
	for _, key := range keys[first:] {
		if size >= maxDeltaBytes {
			page.NextPageStart = []byte(key)
			break
		}
		if row := s.rows[key]; cursor.WithCredentials || !isCredential(row) {
			page.Rows, size = append(page.Rows, row), size+row.SizeVT()
		}
	}
	return page
}

// readCompleteDelta returns the delta from cursor, whatever its size. Pages may be of different
// versions, so the changes since the first one follow them, which makes the rows those of one version.
func readCompleteDelta(cursor *clusterpb.MapCursor, readDelta func(*clusterpb.MapCursor) (*clusterpb.MapDelta, error)) (*clusterpb.MapDelta, error) {
	if delta, err := readDelta(cursor); err != nil || !delta.IsOversized {
		return delta, err
	}
	var rows []*clusterpb.Row
	var firstVersion uint64
	for start := []byte(rowPrefix); len(start) > 0; {
		page, err := readDelta(&clusterpb.MapCursor{WithCredentials: cursor.WithCredentials, PageStart: start})
		if err != nil {
			return nil, err
		}
		rows, firstVersion, start = append(rows, page.Rows...), cmp.Or(firstVersion, page.Version), page.NextPageStart
	}
	delta, err := readDelta(&clusterpb.MapCursor{WithCredentials: cursor.WithCredentials, Version: firstVersion})
	switch {
	case err != nil || delta.Full:
		return delta, err
	case delta.IsOversized:
		return nil, rpc.Errorf(rpc.NotReady, "over %d MiB of the cluster map changed while it was read", maxDeltaBytes>>20)
	}
	return &clusterpb.MapDelta{Version: delta.Version, Full: true, Rows: append(rows, delta.Rows...)}, nil
}
