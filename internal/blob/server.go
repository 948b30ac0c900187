package blob

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxConcurrentReads bounds the threads and buffers that wait for the disk.
	maxConcurrentReads = 128
	// Above congestedChunkCount unwritten chunks, writers shrink their windows. Above maxChunkCount, they fail.
	congestedChunkCount = 48
	maxChunkCount       = 512
	// maxConcurrentReplications bounds the large copies that are fetched at once. Others wait.
	maxConcurrentReplications = 4
	// batchConcurrency is the number of concurrent disk reads for one batch.
	batchConcurrency = 8
)

type server struct {
	store     *Store
	client    *Client
	uploads   *leaseTable[*upload]
	readers   *leaseTable[*largeCopy]
	refusals  *refusalTable
	creations creationTable
	history   *readHistory

	readSlots, replicationSlots chan struct{}
	chunkCount, commitCount     atomic.Int32
	// replicatingBytes is the size of the replications in progress that must leave free space.
	replicatingBytes atomic.Int64
}

// Serve registers the store's methods on transport. client fetches the sources of Replicate.
// countUploads returns the number of streamed copies that have begun and are not committed.
func Serve(transport *rpc.Transport, store *Store, client *Client) (countUploads func() int) {
	s := &server{
		store:            store,
		client:           client,
		uploads:          newLeaseTable[*upload](store.tuning.leaseTimeout),
		readers:          newLeaseTable[*largeCopy](store.tuning.leaseTimeout),
		refusals:         newRefusalTable(maxRefusalCount),
		creations:        creationTable{creations: map[key]creation{}},
		history:          &readHistory{seed: maphash.MakeSeed()},
		readSlots:        make(chan struct{}, maxConcurrentReads),
		replicationSlots: make(chan struct{}, maxConcurrentReplications),
	}
	putMethod.HandleInline(transport, s.handlePut)
	attestMethod.HandleInline(transport, s.handleAttest)
	probeMethod.Handle(transport, s.handleProbe)
	chunkMethod.HandlePooled(transport, func(request *blobpb.ChunkRequest) (*blobpb.ChunkResponse, rpc.Attachment, error) {
		response, err := s.handleChunk(request)
		return response, rpc.Attachment{}, err
	})
	readMethod.HandlePooled(transport, s.handleRead)
	readBulkMethod.HandlePooled(transport, s.handleRead)
	rangesMethod.Handle(transport, s.handleRanges)
	checkMethod.Handle(transport, s.handleCheck)
	commitMethod.Handle(transport, func(ctx context.Context, from rpc.NodeID, request *blobpb.CommitRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, s.createCopy(ctx, from, request.Id, request.Checksum, func() error { return s.handleCommit(request) })
	})
	handleCommand(transport, renewMethod, s.handleRenew)
	handleCommand(transport, releaseMethod, s.handleRelease)
	replicateMethod.Handle(transport, func(ctx context.Context, from rpc.NodeID, request *blobpb.ReplicateRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, store.runUnlessStalled(ctx, func(ctx context.Context) error {
			return s.createCopy(ctx, from, request.Id, request.Source.GetChecksum(), func() error { return s.handleReplicate(ctx, request) })
		})
	})
	composeMethod.Handle(transport, func(ctx context.Context, from rpc.NodeID, request *blobpb.ComposeRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, store.runUnlessStalled(ctx, func(ctx context.Context) error {
			return s.createCopy(ctx, from, request.Id, request.Checksum, func() error {
				return store.compose(ctx, request)
			})
		})
	})
	handleCommand(transport, deleteMethod, func(_ context.Context, request *blobpb.DeleteRequest) error {
		return store.DeleteCopies(request.Ids)
	})
	return s.countUploads
}

func (s *server) countUploads() int {
	// A committing upload moves from the first count to the second.
	return s.uploads.countLeases() + int(s.commitCount.Load())
}

// handleCommand registers a handler whose response is empty.
func handleCommand[Request any](transport *rpc.Transport, method *rpc.Method[Request, rpc.Empty], handler func(context.Context, *Request) error) {
	method.Handle(transport, func(ctx context.Context, _ rpc.NodeID, request *Request) (*rpc.Empty, error) {
		return &rpc.Empty{}, handler(ctx, request)
	})
}

func (s *server) handlePut(from rpc.NodeID, request *blobpb.PutRequest, reply func(*blobpb.BatchResponse, error)) {
	if len(request.Copies) == 0 {
		reply(nil, rpc.Errorf(rpc.Invalid, "the request has no copies"))
		return
	}
	response := &blobpb.BatchResponse{Results: make([]*blobpb.Result, len(request.Copies))}
	var doneCount atomic.Int32
	s.startPuts(from, request.Copies, func(index int, err error) {
		response.Results[index] = encodeResult(nil, err)
		if err == nil {
			response.Results[index].Incarnation = s.refusals.getAcknowledgement(makeKey(request.Copies[index].Id))
		}
		if int(doneCount.Add(1)) == len(request.Copies) {
			reply(response, nil)
		}
	})
}

func (s *server) handleChunk(request *blobpb.ChunkRequest) (*blobpb.ChunkResponse, error) {
	defer s.chunkCount.Add(-1)
	if s.chunkCount.Add(1) > maxChunkCount {
		return nil, rpc.Errorf(rpc.Overloaded, "%d chunks are waiting for the disk", maxChunkCount)
	}
	if err := s.store.beginOperation(); err != nil {
		return nil, err
	}
	defer s.store.operations.Done()
	if !s.uploads.renew(request.Lease, nil) && request.Established {
		return nil, errUploadEnded
	}
	u, err := s.uploads.acquire(request.Lease, func() *upload {
		created := s.store.newPartUpload(request.SizeHint, Part{request.UploadId, request.PartNumber})
		created.minFreeBytes = request.MinFreeBytes
		return created
	})
	if err == nil {
		err = u.writeChunk(request.Data, request.Offset)
	}
	return &blobpb.ChunkResponse{Congested: s.chunkCount.Load() > congestedChunkCount}, err
}

func (s *server) handleCommit(request *blobpb.CommitRequest) error {
	s.commitCount.Add(1)
	defer s.commitCount.Add(-1)
	if request.Size == 0 {
		return s.store.Put(request.Id, nil, request.Checksum, request.Label)
	}
	u, found := s.uploads.take(request.Lease)
	if !found {
		return errUploadEnded
	}
	defer u.release()
	return u.commit(request.Id, request.Size, request.Checksum, request.Label)
}

func (s *server) handleRenew(_ context.Context, request *blobpb.LeaseRequest) error {
	if request.Id == nil {
		s.uploads.renew(request.Lease, nil)
		return nil
	}
	o, err := s.openLeasedCopy(request.Id, request.Lease, true)
	o.release()
	return err
}

func (s *server) handleRelease(_ context.Context, request *blobpb.LeaseRequest) error {
	s.uploads.release(request.Lease)
	s.readers.release(request.Lease)
	return nil
}

// openLeasedCopy opens the copy that lease holds, even if it has been deleted, or else copy id.
func (s *server) openLeasedCopy(id *blobpb.WriteID, lease uint64, acquireLease bool) (o openCopy, err error) {
	useLeased := func(c *largeCopy) {
		c.addReference()
		o = c.asOpenCopy()
	}
	if lease != 0 && s.readers.renew(lease, useLeased) {
		return o, nil
	}
	if o, err = s.store.openIntactBlocks(makeKey(id)); err != nil || o.large == nil || !acquireLease {
		return o, err
	}
	_, err = s.readers.acquire(lease, func() *largeCopy {
		o.large.addReference()
		return o.large
	})
	if err != nil {
		o.release()
		return openCopy{}, err
	}
	return o, nil
}

// acquireReadSlot must be followed by a receive from readSlots if it succeeds.
func (s *server) acquireReadSlot() error {
	select {
	case s.readSlots <- struct{}{}:
		return nil
	default:
	}
	select {
	case s.readSlots <- struct{}{}:
		return nil
	case <-time.After(s.store.tuning.stallTimeout):
		return rpc.Errorf(rpc.Overloaded, "%d reads are waiting for the disk", maxConcurrentReads)
	}
}

func (s *server) handleRead(request *blobpb.ReadRequest) (*blobpb.ReadResponse, rpc.Attachment, error) {
	data, label, err := s.readChunk(request)
	return &blobpb.ReadResponse{Label: label}, rpc.Attachment{Field: readDataField, Slice: data}, err
}

// readChunk returns a reference that the caller releases, also with an error.
func (s *server) readChunk(request *blobpb.ReadRequest) (data chunkpool.Slice, label []byte, _ error) {
	if err := s.acquireReadSlot(); err != nil {
		return data, nil, err
	}
	defer func() { <-s.readSlots }()
	o, err := s.openLeasedCopy(request.Id, request.Lease, request.AcquireLease)
	if request.UseParity && rpc.GetCode(err) == rpc.Corrupt {
		o, err = s.store.correctRecord(makeKey(request.Id), err)
	}
	if err != nil {
		return data, nil, err
	}
	defer o.release()
	if err := o.compareContent(request.Size, request.Checksum); err != nil {
		return data, nil, err
	}
	data, err = o.readRange(request.Offset, request.Length, s.selectReadMode(request))
	if err == nil && request.WithLabel {
		label, err = o.readLabel()
	}
	return data, label, err
}

// selectReadMode takes a request with a lease as part of a stream.
func (s *server) selectReadMode(request *blobpb.ReadRequest) readMode {
	switch {
	case request.UseParity:
		return withParity
	case request.Lease != 0 && !s.history.recordRead(makeKey(request.Id), request.Offset):
		return pastCache
	default:
		return throughCache
	}
}

func (s *server) handleRanges(ctx context.Context, _ rpc.NodeID, request *blobpb.RangesRequest) (*blobpb.BatchResponse, error) {
	var totalLength int64
	for _, r := range request.Ranges {
		totalLength += min(max(r.Length, 0), chunkSize)
	}
	if totalLength > MaxRangesBytes {
		return nil, rpc.Errorf(rpc.Invalid, "total length %d of the ranges exceeds the limit of %d", totalLength, MaxRangesBytes)
	}
	if err := s.acquireReadSlot(); err != nil {
		return nil, err
	}
	defer func() { <-s.readSlots }()
	return processBatch(ctx, request.Ranges, func(r *blobpb.Range) ([]byte, error) {
		if data := s.store.readKnownRange(r); data != nil {
			return data, nil
		}
		o, err := s.store.openIntactBlocks(makeKey(r.Id))
		if err != nil {
			return nil, err
		}
		defer o.release()
		read, err := o.readRange(r.Offset, r.Length, throughCache)
		data := read.Data // The batch's buffers are left to the garbage collector.
		if len(data) < len(o.data)/2 {
			data = append([]byte(nil), data...) // The batch must not retain whole records for short ranges.
		}
		return data, err
	})
}

func (s *server) handleCheck(ctx context.Context, _ rpc.NodeID, request *blobpb.CheckRequest) (*blobpb.BatchResponse, error) {
	return processBatch(ctx, request.Ids, func(id *blobpb.WriteID) ([]byte, error) {
		return nil, s.store.CheckCopy(ctx, id, request.Verify)
	})
}

func processBatch[Item any](ctx context.Context, items []Item, process func(Item) ([]byte, error)) (*blobpb.BatchResponse, error) {
	results := make([]*blobpb.Result, len(items))
	var claimedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(batchConcurrency, len(items)) {
		workers.Go(func() {
			for i := claimedCount.Add(1) - 1; i < int64(len(items)) && ctx.Err() == nil; i = claimedCount.Add(1) - 1 {
				results[i] = encodeResult(process(items[i]))
			}
		})
	}
	workers.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return &blobpb.BatchResponse{Results: results}, nil
}

func (s *server) handleReplicate(ctx context.Context, request *blobpb.ReplicateRequest) error {
	size, sum := request.Source.GetSize(), request.Source.GetChecksum()
	if size > MaxSmallSize {
		select {
		case s.replicationSlots <- struct{}{}:
			defer func() { <-s.replicationSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if s.store.hasCopy(ctx, request.Id, sum) {
		return nil
	}
	if request.MinFreeBytes > 0 {
		defer s.replicatingBytes.Add(-size)
		if err := s.store.space.checkFreeBytes(s.replicatingBytes.Add(size) + request.MinFreeBytes); err != nil {
			return err
		}
	}
	source, label, err := s.client.openWithLabel(ctx, request.Source)
	if err == nil {
		defer source.Close()
		err = s.store.storeStream(request.Id, source, size, sum, label)
	}
	if err != nil && ctx.Err() == nil && s.store.restoreFromOwnData(request.Id, size, sum) {
		return nil
	}
	return err
}
