package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// maxLockedKeysPerShard bounds the files that one job reserves at once, on average. It is above maxFileCount, and
	// half of a shard's bound.
	maxLockedKeysPerShard = 1 << 14
	// holdYieldDuration is how long a job's reservations yield to snapshots, before one batch makes new snapshots wait.
	holdYieldDuration = time.Second
)

// Reserve precedes the commit of the results. A publication that IsReserved afterwards has its keys and its quota, so that
// Link cannot fail. The others hold nothing. Reserve never waits for another publication, which could be one of the same batch.
func (p *Publisher) Reserve(ctx context.Context, publications []*Publication) error {
	return p.reservations.joinRound(ctx, publications)
}

func (p *Publisher) reserveRound(ctx context.Context, publications []*Publication) error {
	// The check follows the lock, because a key is unlocked once it has been written.
	if err := p.checkTargets(ctx, slices.DeleteFunc(p.lockKeys(publications), p.assumeFreeTarget)); err != nil {
		return err
	}
	if err := p.checkOutputKeys(ctx, listFiles(selectPublications(publications, (*Publication).IsReserved))); err != nil {
		return err
	}
	if err := p.reserveQuota(ctx, selectPublications(publications, (*Publication).IsReserved)); err != nil {
		return err
	}
	if err := p.reserveKeys(ctx, selectPublications(publications, (*Publication).IsReserved)); err != nil {
		return err
	}
	return p.Release(ctx, slices.DeleteFunc(slices.Clone(publications), (*Publication).IsReserved))
}

func (p *Publisher) checkTargets(ctx context.Context, files []*targetFile) error {
	return p.visitFiles(ctx, files, func(file *targetFile) error { return p.recordConflict(file, p.checkTarget(ctx, file)) })
}

// lockKeys locks all keys of a publication, or none. It returns the files to check. Those include the first
// locked key of a publication that has to wait, so that tasks whose key has been written need not take turns to fail.
func (p *Publisher) lockKeys(publications []*Publication) (files []*targetFile) {
	maxLockedKeyCount := maxLockedKeysPerShard * int(p.objects.Metadata.GetShardCount())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, publication := range publications {
		index := slices.IndexFunc(publication.files, func(file *targetFile) bool { return p.lockedKeys[file.keyHash] })
		switch {
		case index >= 0:
			publication.WaitingReason = "another task of the job is publishing " + publication.files[index].FileLocation.String()
			files = append(files, publication.files[index])
		case len(p.lockedKeys)+len(publication.files) > maxLockedKeyCount:
			publication.WaitingReason = fmt.Sprintf("the job publishes at most %d files at once", maxLockedKeyCount)
		default:
			for _, file := range publication.files {
				p.lockedKeys[file.keyHash] = true
			}
			publication.hasLockedKeys, files = true, append(files, publication.files...)
		}
	}
	return files
}

// recordConflict turns a definitive error about file into the failure of its task, and returns any other error.
func (p *Publisher) recordConflict(file *targetFile, err error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	publication := file.publication
	switch _, isConflict := errors.AsType[conflictError](err); {
	case isConflict:
		publication.Failure = jobplan.NewFailure(api.OutputConflict, "%v", err)
	case errors.Is(err, object.ErrQuotaExceeded):
		publication.Failure = jobplan.NewFailure(api.QuotaExceeded, "%v", err)
	case shuffle.IsBucketDeleted(err):
		publication.Failure = jobplan.NewFailure(api.AccessDenied, "bucket %s has been deleted", file.Bucket.Name)
	default:
		return err
	}
	publication.WaitingReason = ""
	return nil
}

func (p *Publisher) reserveQuota(ctx context.Context, publications []*Publication) error {
	var group errgroup.Group
	clusterMap := p.objects.Member.GetMap()
	for _, publication := range publications {
		if _, isLimited := clusterMap.GetStorageQuota(publication.files[0].Bucket.OwnerId); !isLimited {
			continue
		}
		var size int64
		for _, file := range listStagedFiles([]*Publication{publication}) {
			size += file.Size
		}
		first := publication.files[0]
		group.Go(func() error {
			return p.retry(func() (err error) {
				publication.quota, err = p.objects.TryReserveQuota(ctx, first.Bucket.OwnerId, size)
				if errors.Is(err, object.ErrQuotaReserved) {
					publication.WaitingReason = err.Error()
					return nil
				}
				return p.recordConflict(first, err)
			})
		})
	}
	return group.Wait()
}

func (p *Publisher) reserveKeys(ctx context.Context, publications []*Publication) error {
	files := listStagedFiles(publications)
	if len(files) == 0 {
		return nil
	}
	if err := p.findSources(ctx, files); err != nil {
		return err
	}
	for _, publication := range publications {
		publication.describeSiblings()
		publication.mayHaveReservations = true
	}
	// All files of a task have one time, so no index is older than its data.
	modifiedUnixMs := wallclock.Now().UnixMilli()
	freeCondition := &metadatapb.Condition{MustNotExist: !p.plan.Overwrites}
	freeAttributes := &metadatapb.Attributes{Provenance: &metadatapb.Provenance{}}
	batch, bucket := p.newFileBatchWithBlobs(files, func(file *targetFile, staged *metadatapb.StagedFile) {
		staged.ModifiedUnixMs, staged.Siblings = modifiedUnixMs, file.siblings
		if staged.Condition, staged.Attributes = file.condition, file.attributes; file.attributes == nil {
			staged.Condition, staged.Attributes = freeCondition, freeAttributes
			file.publication.fillProvenance(freeAttributes.Provenance)
		}
		file.sources.addTo(staged.Attributes.Provenance)
	})
	// The bucket may have asked for more copies since a file was staged, and its audit does not cover staged files.
	clusterMap := p.objects.Member.GetMap()
	batch.Header.MinCopyCount = uint32(clusterMap.CountCopiesPerSite(bucket.Id) * len(clusterMap.GetDataSites()))
	batch.Header.WaitsForHolds = p.hasYieldedToHolds()

	rejections, err := p.sendFileBatch(ctx, bucket, batch, p.objects.Metadata.ReserveFiles)
	for _, publication := range publications {
		if err := p.recordConflict(publication.files[0], err); err != nil {
			return err
		}
	}
	var taken []*targetFile
	for index, rejection := range rejections {
		if errors.Is(rejection, metadata.ErrPreconditionFailed) {
			taken = append(taken, files[index])
		}
		switch file := files[index]; {
		case errors.Is(rejection, metadata.ErrNoSuchKey) || errors.Is(rejection, metadata.ErrStalePlacement):
			file.publication.IsLost, file.publication.WaitingReason = true, ""
		case rejection != nil && !file.publication.IsLost:
			file.publication.WaitingReason = describeRejection(file, rejection)
		}
	}
	p.recordHolds(slices.Contains(rejections, metadata.ErrKeyHeld))
	return p.checkTargets(ctx, taken)
}

func describeRejection(file *targetFile, rejection error) string {
	switch {
	case errors.Is(rejection, metadata.ErrBackupPending):
		return rejection.Error()
	case errors.Is(rejection, metadata.ErrKeyHeld):
		return fmt.Sprintf("other jobs are pinning %s", file.FileLocation)
	case errors.Is(rejection, metadata.ErrKeyBusy) || errors.Is(rejection, metadata.ErrPreconditionFailed):
		return fmt.Sprintf("another job or client is writing %s", file.FileLocation)
	}
	return fmt.Sprintf("too many files are being published in the shard of %s", file.FileLocation)
}

func (p *Publisher) hasYieldedToHolds() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.heldSince.IsZero() && time.Since(p.heldSince) > holdYieldDuration
}

func (p *Publisher) recordHolds(isHeld bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isHeld {
		p.heldSince = time.Time{}
	} else if p.heldSince.IsZero() {
		p.heldSince = time.Now()
	}
}
