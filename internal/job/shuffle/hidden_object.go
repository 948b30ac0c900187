package shuffle

import (
	"context"
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// HiddenObject is the current object at a key whose bytes never change.
type HiddenObject struct {
	Bucket *clusterpb.Bucket
	Key    string
}

func (o HiddenObject) String() string { return "hidden object " + o.Key }

// GetRecord fails with ErrUnavailable if the object has been deleted.
func (o HiddenObject) GetRecord(ctx context.Context, objects *object.Service) (*metadatapb.Object, error) {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	stored, err := objects.GetObject(ctx, o.Bucket, o.Key)
	if errors.Is(err, metadata.ErrNoSuchKey) {
		err = fmt.Errorf("%w: %s has been deleted", ErrUnavailable, o)
	}
	return stored, err
}

// LocateBlob implements Source.
func (o HiddenObject) LocateBlob(ctx context.Context, objects *object.Service) (*blobpb.Blob, error) {
	stored, err := o.GetRecord(ctx, objects)
	return stored.GetBlob(), err
}

// GetExtent returns all of the object's bytes.
func (o HiddenObject) GetExtent(ctx context.Context, objects *object.Service) (Extent, error) {
	stored, err := o.LocateBlob(ctx, objects)
	return Extent{Blob: stored, Length: stored.GetSize(), Source: o}, err
}
