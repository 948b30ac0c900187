package metadata

import (
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Definitive rejections: the request was not applied and never will be.
var (
	// ErrStaleBucket leaves the ticket usable for a retry with a newer generation.
	ErrStaleBucket = errors.New("bucket generation is fenced")
	// ErrStalePlacement leaves the ticket usable for a retry with copies that the current map allows.
	ErrStalePlacement     = errors.New("copies were placed under a fenced topology")
	ErrNoSuchKey          = errors.New("key does not exist")
	ErrNoSuchVersion      = errors.New("version does not exist")
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrLocked             = errors.New("protected by Object Lock")
	ErrNoSuchUpload       = errors.New("multipart upload does not exist")
	ErrPartChanged        = errors.New("part was replaced during completion")
	ErrNoSuchSnapshot     = errors.New("snapshot does not exist")
	ErrNoSuchJob          = errors.New("job does not exist")
	ErrJobRevision        = errors.New("job revision does not match")
	ErrJobClosed          = errors.New("job is not open")
	ErrJobRestored        = errors.New("a restore of the metadata has ended the job")
	ErrJobsNotIndexed     = errors.New("jobs of an earlier format are not indexed")
	ErrResultExists       = errors.New("task already has a result")
	ErrNoSuchBackup       = errors.New("backup is not retained")
	ErrBlobChanged        = errors.New("blob was unlinked or its copies have changed")
)

// ErrTicketExpired is transient, and the mutation's outcome is unknown. The ticket is closed or its
// writer has expired, so sending it again cannot succeed; a new write needs a new ticket and new copies.
var ErrTicketExpired = rpc.Errorf(rpc.NotReady, "write ticket is closed or its writer has expired")

// ErrOvertaken is transient, but the mutation was not applied and never will be.
var ErrOvertaken = rpc.Errorf(rpc.NotReady, "an identical request that was signed no earlier has been answered, and the key has changed since; "+
	"this one may be a delayed duplicate, so sign it again and retry after 1 s")

var (
	errHoldLapsed      = errors.New("snapshot hold has lapsed")
	errTooManyDeferred = rpc.Errorf(rpc.Overloaded, "too many writes wait for job snapshots or staged writes")
	errStagingAborted  = rpc.Errorf(rpc.NotReady, "staged write was aborted")
	errUnverified      = rpc.Errorf(rpc.SiteUnreachable, "write was applied while one of its storage nodes was unreachable, and is not yet durable in both sites")
	errLate            = rpc.Errorf(rpc.NotReady, "write reached the log after its deadline")
	errClientClosed    = rpc.Errorf(rpc.NotReady, "metadata client is closed")
)

// ErrLocksPending is the answer to a lock fence that is set, but that earlier mutations can still pass.
var ErrLocksPending = rpc.Errorf(rpc.NotReady, "a write to a bucket with Object Lock has yet to execute")

var errLocksFenced = rpc.Errorf(rpc.NotReady,
	"buckets are read-only during a rollback to a backup; "+
		"if it was interrupted, repeat it, or end it with 'mobula admin restore --yes'")

var errorsByCode = map[metadatapb.Code]error{
	metadatapb.Code_CODE_LOCKS_FENCED:        errLocksFenced,
	metadatapb.Code_CODE_LOCKS_PENDING:       ErrLocksPending,
	metadatapb.Code_CODE_STALE_BUCKET:        ErrStaleBucket,
	metadatapb.Code_CODE_STALE_PLACEMENT:     ErrStalePlacement,
	metadatapb.Code_CODE_LATE:                errLate,
	metadatapb.Code_CODE_KEY_RESERVED:        errKeyReserved,
	metadatapb.Code_CODE_BACKUP_PENDING:      ErrBackupPending,
	metadatapb.Code_CODE_KEY_HELD:            ErrKeyHeld,
	metadatapb.Code_CODE_OVERTAKEN:           ErrOvertaken,
	metadatapb.Code_CODE_OVERLOADED:          errTooManyDeferred,
	metadatapb.Code_CODE_SEQUENCE_CLOSED:     ErrTicketExpired,
	metadatapb.Code_CODE_WRITER_EXPIRED:      ErrTicketExpired,
	metadatapb.Code_CODE_STAGING_ABORTED:     errStagingAborted,
	metadatapb.Code_CODE_UNVERIFIED:          errUnverified,
	metadatapb.Code_CODE_NO_SUCH_KEY:         ErrNoSuchKey,
	metadatapb.Code_CODE_DELETE_MARKER:       ErrNoSuchKey,
	metadatapb.Code_CODE_NO_SUCH_VERSION:     ErrNoSuchVersion,
	metadatapb.Code_CODE_PRECONDITION_FAILED: ErrPreconditionFailed,
	metadatapb.Code_CODE_NO_SUCH_UPLOAD:      ErrNoSuchUpload,
	metadatapb.Code_CODE_PART_CHANGED:        ErrPartChanged,
	metadatapb.Code_CODE_NO_SUCH_SNAPSHOT:    ErrNoSuchSnapshot,
	metadatapb.Code_CODE_HOLD_LAPSED:         errHoldLapsed,
	metadatapb.Code_CODE_NO_SUCH_JOB:         ErrNoSuchJob,
	metadatapb.Code_CODE_JOB_REVISION:        ErrJobRevision,
	metadatapb.Code_CODE_JOB_CLOSED:          ErrJobClosed,
	metadatapb.Code_CODE_JOB_RESTORED:        ErrJobRestored,
	metadatapb.Code_CODE_JOBS_NOT_INDEXED:    ErrJobsNotIndexed,
	metadatapb.Code_CODE_RESULT_EXISTS:       ErrResultExists,
	metadatapb.Code_CODE_NO_SUCH_BACKUP:      ErrNoSuchBackup,
	metadatapb.Code_CODE_BLOB_CHANGED:        ErrBlobChanged,
}

func convertCode(code metadatapb.Code, message string) error {
	switch code {
	case metadatapb.Code_CODE_OK:
		return nil
	case metadatapb.Code_CODE_INVALID:
		return rpc.Errorf(rpc.Invalid, "%s", message)
	case metadatapb.Code_CODE_LOCKED:
		return fmt.Errorf("%w: %s", ErrLocked, message)
	case metadatapb.Code_CODE_ATTEMPT_VOID:
		return rpc.Errorf(rpc.NotReady, "%s", message)
	}
	if err := errorsByCode[code]; err != nil {
		return err
	}
	return rpc.Errorf(rpc.Internal, "shard answered with unexpected code %v", code)
}
