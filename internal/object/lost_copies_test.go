package object_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// recheckDelay exceeds the age from which a copy is checked again.
const recheckDelay = 2100 * time.Millisecond

func (f *stagingFixture) openWriter(key string, size int) *object.Writer {
	writer := f.east.NewWriter(f.t.Context(), f.bucket, key, object.WriteOptions{SizeHint: -1})
	f.t.Cleanup(writer.Close)
	_, err := writer.Write(make([]byte, size))
	require.NoError(f.t, err)
	return writer
}

// deleteSiteCopies deletes all copies of a site's storage nodes.
func (f *stagingFixture) deleteSiteCopies(site string) {
	for _, name := range f.ListNodeNames() {
		if strings.HasPrefix(name, site+"-storage") {
			store := f.GetNode(name).Store
			for _, stored := range store.ListCopies(0, nil, 1000) {
				require.NoError(f.t, store.DeleteCopies([]*blobpb.WriteID{stored.ID}))
			}
		}
	}
}

// retryUntilSuccess repeats store, as a task's node does.
func (f *stagingFixture) retryUntilSuccess(store func() error) {
	require.EventuallyWithT(f.t, func(c *assert.CollectT) { assert.NoError(c, store()) }, time.Minute, 50*time.Millisecond)
}

func (f *stagingFixture) requireIntactCopies(t require.TestingT, stored *blobpb.Blob) {
	require.Len(t, stored.Copies, 2)
	for _, named := range stored.Copies {
		name := f.east.Member.GetMap().GetNode(rpc.NodeID(named.Node)).Name
		require.NoError(t, f.GetNode(name).Store.CheckCopy(f.t.Context(), named.Id, true), name)
	}
}

func TestCopiesThatAreLostWhileTheirWritersWaitAreReplaced(t *testing.T) {
	f := newStagingFixture(t)
	var writers []*object.Writer
	var blobs []*blobpb.Blob
	for index, size := range []int{5000, 6000, 3 << 20} {
		writer := f.openWriter(fmt.Sprint("key", index), size)
		var stored *blobpb.Blob
		f.retryUntilSuccess(func() (err error) {
			stored, _, err = writer.StoreCopies()
			return err
		})
		writers, blobs = append(writers, writer), append(blobs, stored)
	}
	f.deleteSiteCopies("west")
	time.Sleep(recheckDelay)
	// A call leaves the copies of a node that answers too late.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, f.east.ReplaceLostCopies(t.Context(), writers))
		for _, stored := range blobs {
			f.requireIntactCopies(c, stored)
		}
	}, time.Minute, 50*time.Millisecond)

	f.deleteSiteCopies("east")
	f.deleteSiteCopies("west")
	time.Sleep(recheckDelay)
	require.Eventually(t, func() bool {
		return f.east.ReplaceLostCopies(t.Context(), writers[:1]) != nil && !writers[0].CanRetryCommit()
	}, time.Minute, 50*time.Millisecond)
}

func TestSmallCopyThatIsLostBetweenTwoAttemptsIsReplaced(t *testing.T) {
	f := newStagingFixture(t)
	f.Links.SetCuts(link.ParseDirections("east:west")...)
	writer := f.openWriter("key", 5000)
	_, _, err := writer.StoreCopies()
	require.Error(t, err)
	f.deleteSiteCopies("east")
	f.Links.SetCuts()
	time.Sleep(recheckDelay)
	var stored *blobpb.Blob
	f.retryUntilSuccess(func() (err error) {
		stored, _, err = writer.StoreCopies()
		return err
	})
	f.requireIntactCopies(t, stored)
}
