package blob

import (
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// MaxRangesBytes bounds the total length of one ReadRanges.
	MaxRangesBytes = 16 << 20
	// maxDataReadBytes is the longest read of a large copy that shares a connection with small blobs.
	maxDataReadBytes = 256 << 10
	// maxDataRangesBytes is the same for ranges within a site. A reader of hundreds of nodes then needs no further connections.
	maxDataRangesBytes = 64 << 10
	// The numbers of ChunkRequest.data and ReadResponse.data, which travel as attachments.
	chunkDataField, readDataField = 5, 1
)

var (
	putMethod    = rpc.NewMethod[blobpb.PutRequest, blobpb.BatchResponse]("blob.Put", rpc.Data).ForStorageNodes()
	probeMethod  = rpc.NewMethod[blobpb.ProbeRequest, blobpb.ProbeResponse]("blob.Probe", rpc.Data)
	attestMethod = rpc.NewMethod[blobpb.AttestRequest, blobpb.Result]("blob.Attest", rpc.Data)
	relayMethod  = rpc.NewMethod[blobpb.ProbeRequest, blobpb.ProbeResponse]("blob.RelayProbe", rpc.Data)
	chunkMethod  = rpc.NewMethod[blobpb.ChunkRequest, blobpb.ChunkResponse]("blob.WriteChunk", rpc.Bulk).
			ForStorageNodes()
	commitMethod   = rpc.NewMethod[blobpb.CommitRequest, rpc.Empty]("blob.Commit", rpc.Data).ForStorageNodes()
	renewMethod    = rpc.NewMethod[blobpb.LeaseRequest, rpc.Empty]("blob.RenewLease", rpc.Data).ForStorageNodes()
	releaseMethod  = rpc.NewMethod[blobpb.LeaseRequest, rpc.Empty]("blob.ReleaseLease", rpc.Data).ForStorageNodes()
	readMethod     = rpc.NewMethod[blobpb.ReadRequest, blobpb.ReadResponse]("blob.Read", rpc.Data).ForStorageNodes()
	readBulkMethod = rpc.NewMethod[blobpb.ReadRequest, blobpb.ReadResponse]("blob.ReadBulk", rpc.Bulk).ForStorageNodes()
	rangesMethod   = rpc.NewMethod[blobpb.RangesRequest, blobpb.BatchResponse]("blob.ReadRanges", rpc.Bulk).
			ForStorageNodes()
	shortRangesMethod = rangesMethod.WithClass(rpc.Data)
	composeMethod     = rpc.NewMethod[blobpb.ComposeRequest, rpc.Empty]("blob.Compose", rpc.Data).ForStorageNodes()
	replicateMethod   = rpc.NewMethod[blobpb.ReplicateRequest, rpc.Empty]("blob.Replicate", rpc.Data).ForStorageNodes()
	checkMethod       = rpc.NewMethod[blobpb.CheckRequest, blobpb.BatchResponse]("blob.CheckCopies", rpc.Data).
				ForStorageNodes()
	deleteMethod = rpc.NewMethod[blobpb.DeleteRequest, rpc.Empty]("blob.DeleteCopies", rpc.Data)
)

func encodeResult(data []byte, err error) *blobpb.Result {
	if err != nil {
		return &blobpb.Result{Code: uint32(rpc.GetCode(err)), Message: err.Error()}
	}
	return &blobpb.Result{Data: data}
}

func decodeResultError(result *blobpb.Result) error {
	if result.Code == uint32(rpc.OK) {
		return nil
	}
	return rpc.Errorf(rpc.Code(result.Code), "%s", result.Message)
}
