package publish

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/retry"
)

const (
	ClaimPrefix = "claims/"
	// Up to maxOrderedClaimCount files are claimed one by one, in the order of their names, so that one of two equal tasks wins all.
	maxOrderedClaimCount = 32
)

func getClaimKey(target FileLocation) string {
	return fmt.Sprintf("%s%.16x", ClaimPrefix, sha256.Sum256(fmt.Appendf(nil, "%d/%s", target.Bucket.Id, target.Key)))
}

func (p *Publication) needsClaims() bool {
	return p.plan.PublishBucket != nil && (!p.plan.Overwrites || len(p.files) > 1)
}

// waitForClaims lets jobs that overwrite take turns, so that their files never interleave. It holds no claim while it waits.
func (p *Publication) waitForClaims(ctx context.Context) error {
	if !p.plan.Overwrites || !p.needsClaims() {
		return nil
	}
	if !p.isReserved {
		// A successor repeats this for every earlier result, and nearly all have been published.
		var isStaged atomic.Bool
		err := p.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, _ FileLocation) error {
			staged, err := findObject(ctx, p.objects, getStagedLocation(p.plan, p.stage, file))
			isStaged.CompareAndSwap(false, staged != nil)
			return err
		})
		if err != nil || !isStaged.Load() {
			return err
		}
	}
	for backoff := (retry.Backoff{}); ; {
		err := p.claimKeys(ctx)
		if _, isConflict := errors.AsType[conflictError](err); !isConflict {
			return err
		}
		if err := errors.Join(p.releaseClaims(ctx), backoff.Wait(ctx)); err != nil {
			return err
		}
	}
}

func (p *Publication) claimKeys(ctx context.Context) error {
	if !p.needsClaims() {
		return nil
	}
	limit := 1
	if len(p.files) > maxOrderedClaimCount {
		limit = maxConcurrentFileCount
		// The first key decides between two equal tasks.
		if first := p.files[0]; first.StagedId != "" {
			if err := p.retry(func() error { return p.claimKey(ctx, p.getTarget(first)) }); err != nil {
				return err
			}
		}
	}
	return p.visitFiles(ctx, limit, func(file *jobpb.OutputFile, target FileLocation) error {
		if file.StagedId == "" {
			return nil
		}
		return p.claimKey(ctx, target)
	})
}

func (p *Publication) claimKey(ctx context.Context, target FileLocation) error {
	for condition := p.newCondition(""); ; {
		err := p.putMarker(ctx, FileLocation{jobplan.SharedBucket, getClaimKey(target)}, p.plan.Id, condition)
		if !errors.Is(err, metadata.ErrPreconditionFailed) && !errors.Is(err, metadata.ErrNoSuchKey) {
			return err
		}
		claim, err := findObject(ctx, p.objects, FileLocation{jobplan.SharedBucket, getClaimKey(target)})
		holderID := string(claim.GetBlob().GetData())
		if err != nil || holderID == p.plan.Id {
			return err
		}
		if condition = p.newCondition(""); claim == nil {
			continue
		}
		holder, err := job.GetRecord(ctx, p.objects.Metadata, holderID)
		if err == nil && !job.HasEnded(holder) {
			return newConflictError("%s is being published by another job; --overwrite allows replacing it", target)
		}
		if err != nil && !errors.Is(err, metadata.ErrNoSuchJob) {
			return err
		}
		condition = p.newCondition(claim.FormatETag())
	}
}

// putMarker writes an inline hidden object.
func (p *Publication) putMarker(ctx context.Context, at FileLocation, content string, condition *metadatapb.Condition) error {
	records, data := p.objects.Metadata, []byte(content)
	ticket := records.OpenTicket(records.ComputeShard(at.Bucket.Id, at.Key))
	defer ticket.Close()
	digest := md5.Sum(data)
	marker := &metadatapb.Object{Key: at.Key, Md5: digest[:], Blob: &blobpb.Blob{Id: ticket.ID, Size: int64(len(data)), Checksum: checksum.Compute(data), Data: data}}
	return p.objects.WithBucket(ctx, at.Bucket, func(ctx context.Context, bucket *metadatapb.BucketRef) error {
		return records.PutObject(ctx, ticket, bucket, marker, condition)
	})
}

// releaseClaims deletes the job's claims on the keys that no other publication of the job holds.
func (p *Publication) releaseClaims(ctx context.Context) error {
	if !p.needsClaims() {
		return nil
	}
	digest := md5.Sum([]byte(p.plan.Id))
	return p.visitFiles(ctx, maxConcurrentFileCount, func(_ *jobpb.OutputFile, target FileLocation) error {
		p.mutex.Lock()
		holder := p.holders[target.Key]
		p.mutex.Unlock()
		if holder != p && p.isReserved {
			return nil
		}
		// A successor repeats this for every earlier result, and a read costs far less than a delete.
		claim, err := findObject(ctx, p.objects, FileLocation{jobplan.SharedBucket, getClaimKey(target)})
		if string(claim.GetBlob().GetData()) != p.plan.Id {
			return err
		}
		err = p.objects.DeleteObject(ctx, jobplan.SharedBucket, getClaimKey(target), p.newCondition(hex.EncodeToString(digest[:])))
		if errors.Is(err, metadata.ErrPreconditionFailed) || errors.Is(err, metadata.ErrNoSuchKey) {
			return nil
		}
		return err
	})
}
