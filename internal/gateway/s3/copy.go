package s3

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRehashedCopyBytes is the largest object that S3 copies in one request.
const maxRehashedCopyBytes = 5 << 30

// errChecksumRequiresRead ends a copy on the storage nodes in favor of one through the gateway.
var errChecksumRequiresRead = errors.New("the source has no checksum of the requested algorithm")

// parseCopySource parses [/]BUCKET/KEY[?versionId=ID], percent-encoded. As in S3, "+" stands for a space.
func parseCopySource(text string) (bucketName, key, versionID string, err error) {
	encoded, versionID, hasVersion := strings.Cut(text, "?versionId=")
	if hasVersion {
		if err := checkVersionID(versionID); err != nil {
			return "", "", "", err
		}
	}
	path, err := url.QueryUnescape(encoded)
	bucketName, key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucketName == "" || key == "" {
		return "", "", "", newBadRequest("InvalidArgument", "x-amz-copy-source is %q; expected BUCKET/KEY, percent-encoded", text)
	}
	return bucketName, key, versionID, validateKey(key)
}

// copySource is an object that the user may read.
type copySource struct {
	bucket         *clusterpb.Bucket
	key, versionID string
	// version is set once it has been read.
	version *metadatapb.Object
}

func (e *exchange) authorizeCopySource() (source *copySource, err error) {
	source = new(copySource)
	var bucketName string
	if bucketName, source.key, source.versionID, err = parseCopySource(e.getHeader("X-Amz-Copy-Source")); err != nil {
		return source, err
	}
	if source.bucket, err = e.openBucket(bucketName, source.key, accessRead); err != nil {
		return source, err
	}
	return source, checkExpectedOwner(source.bucket, e.getHeader("X-Amz-Source-Expected-Bucket-Owner"))
}

func (e *exchange) checkSourceConditions(source *copySource, version *metadatapb.Object) error {
	source.version = version
	err := sourceConditionHeaders.evaluateConditions(e.request.Header, version)
	if failed, ok := errors.AsType[conditionError](err); ok {
		return conditionError{failed.header, metadata.ErrPreconditionFailed} // A copy has no status 304.
	}
	return err
}

// copyOptions says how the attributes of a copy derive from those of its source.
type copyOptions struct {
	replacement                 *metadatapb.Attributes
	replaceHeaders, replaceTags bool
	algorithm                   *algorithm
	condition                   *metadatapb.Condition
}

func (e *exchange) parseCopyOptions() (options copyOptions, err error) {
	if e.getHeader("X-Amz-Copy-Source-Range") != "" {
		return options, newNotImplemented("CopyObject with x-amz-copy-source-range")
	}
	if options.replaceHeaders, err = e.parseDirective("X-Amz-Metadata-Directive"); err != nil {
		return options, err
	}
	if options.replaceTags, err = e.parseDirective("X-Amz-Tagging-Directive"); err != nil {
		return options, err
	}
	if options.replacement, err = e.parseAttributes(); err != nil {
		return options, err
	}
	if options.algorithm, err = parseAlgorithm(e.getHeader("X-Amz-Checksum-Algorithm")); err != nil {
		return options, err
	}
	options.condition, err = parseWriteCondition(e.request.Header)
	return options, err
}

func (e *exchange) parseDirective(name string) (replace bool, err error) {
	switch value := e.getHeader(name); strings.ToUpper(value) {
	case "", "COPY":
		return false, nil
	case "REPLACE":
		return true, nil
	default:
		return false, newBadRequest("InvalidArgument", "%s is %q; expected COPY or REPLACE", strings.ToLower(name), value)
	}
}

// chooseAlgorithm returns the algorithm of the copy's checksum, or nil to keep that of source. As in S3, a copy has the checksum
// of a whole object. A composite one is computed again, unless the source is so large that the stored CRC-64/NVME is the better choice.
func (o *copyOptions) chooseAlgorithm(source *metadatapb.Object) *algorithm {
	switch stored := getObjectChecksum(source); {
	case o.algorithm != nil || !stored.Composite:
		return o.algorithm
	case source.Blob.GetSize() > maxRehashedCopyBytes:
		return algorithmCRC64NVME
	default:
		return algorithmsByName[stored.Algorithm]
	}
}

func (o *copyOptions) deriveAttributes(source *metadatapb.Object) *metadatapb.Attributes {
	attributes := &metadatapb.Attributes{Headers: source.Attributes.GetHeaders(), Tags: source.Attributes.GetTags(), Checksum: source.Attributes.GetChecksum()}
	attributes.RequestedLock = o.replacement.RequestedLock // A copy never inherits a lock.
	if o.replaceHeaders {
		attributes.Headers = o.replacement.Headers
	}
	if o.replaceTags {
		attributes.Tags = o.replacement.Tags
	}
	if o.chooseAlgorithm(source) == algorithmCRC64NVME {
		attributes.Checksum = newBlobChecksum(source.Blob.GetChecksum())
	}
	return attributes
}

// changesObject reports whether a copy of source onto its own key is a change. As in S3, replacing the headers is one, even with the same values.
func (o *copyOptions) changesObject(source *metadatapb.Object) bool {
	stored := getObjectChecksum(source)
	changesChecksum := o.algorithm != nil && (o.algorithm.name != stored.Algorithm || stored.Composite)
	changesTags := o.replaceTags && !slices.EqualFunc(o.replacement.Tags, source.Attributes.GetTags(), func(first, second *metadatapb.Pair) bool {
		return first.Name == second.Name && first.Value == second.Value
	})
	return o.replaceHeaders || changesChecksum || changesTags
}

const maxSelfCopyAttempts = 5

func (e *exchange) copyObject() error {
	options, err := e.parseCopyOptions()
	if err != nil {
		return err
	}
	source, err := e.authorizeCopySource()
	if err != nil {
		return err
	}
	// A slow retry would announce its own version ID before its commit meets the fence.
	if e.attempt.IsRetry() && e.bucket.Versioning == clusterpb.Versioning_VERSIONING_ENABLED {
		if err := e.objects.CheckEarlierAttempts(e.ctx, e.bucket, e.key); err != nil {
			return err
		}
	}
	var version *metadatapb.Object
	err = e.runWithKeepAlive(true, func() (err error) {
		for range maxSelfCopyAttempts {
			if version, err = e.copyOnStorageNodes(source, options); errors.Is(err, errChecksumRequiresRead) {
				version, err = e.copyThroughGateway(source, options)
			}
			if !errors.Is(err, metadata.ErrPartChanged) {
				return err
			}
		}
		return rpc.Errorf(rpc.NotReady, "key %q was replaced during each of %d attempts to copy it onto itself", e.key, maxSelfCopyAttempts)
	})
	if err != nil {
		return source.convertError(err)
	}
	e.setVersionHeader(sourceVersionIDHeader, source.bucket, source.version)
	return e.answerCopy(version)
}

func (e *exchange) answerCopy(version *metadatapb.Object) error {
	if err := e.checkAnnouncedVersion(version); err != nil {
		return err
	}
	e.setNewVersionHeader(version)
	result := newDocument("CopyObjectResult")
	result.addTime("LastModified", truncateToSecond(version.ModifiedUnixMs))
	result.addETag(version.Md5, version.PartCount)
	// The outcome of another attempt has no blob, and so only a checksum that a client has chosen.
	if version.Blob != nil || len(version.Attributes.GetChecksum().GetDigest()) > 0 {
		result.addObjectChecksum(version)
	}
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (e *exchange) copyOnStorageNodes(source *copySource, options copyOptions) (*metadatapb.Object, error) {
	return e.objects.CopyObject(e.ctx, object.CopyRequest{
		SourceBucket: source.bucket, SourceKey: source.key, SourceVersionID: source.versionID, Bucket: e.bucket, Key: e.key, Condition: options.condition,
		AnnounceVersion: e.announceVersion,
		Prepare: func(version *metadatapb.Object) (*metadatapb.Attributes, error) {
			if err := e.checkSourceConditions(source, version); err != nil {
				return nil, err
			}
			// A client's move deletes its source after the copy has succeeded.
			if isSameKey := source.bucket.Id == e.bucket.Id && source.key == e.key; isSameKey && source.versionID == "" && !options.changesObject(version) {
				return nil, newBadRequest("InvalidRequest", "copying an object to itself requires x-amz-metadata-directive: REPLACE, other tags or another checksum algorithm")
			}
			attributes := options.deriveAttributes(version)
			if chosen := options.chooseAlgorithm(version); chosen != nil && (attributes.Checksum.GetAlgorithm() != chosen.name || attributes.Checksum.Composite) {
				return nil, errChecksumRequiresRead
			}
			return attributes, e.reserveQuota(version.Blob.GetSize())
		},
	})
}

func (e *exchange) copyThroughGateway(source *copySource, options copyOptions) (*metadatapb.Object, error) {
	version, reader, length, err := e.openCopySource(source, "")
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if err := e.reserveQuota(length); err != nil {
		return nil, err
	}
	writer := e.objects.NewWriter(e.ctx, e.bucket, e.key, object.WriteOptions{SizeHint: length})
	defer writer.Close()
	writer.CopySourceVersionID = object.FormatReportedVersionID(source.bucket, source.version)
	e.announceVersion(writer.PredictVersionID())
	attributes := options.deriveAttributes(version)
	if attributes.Checksum, err = transferBytes(writer, reader, length, options.chooseAlgorithm(version)); err != nil {
		return nil, err
	}
	request := object.CopyRequest{SourceBucket: source.bucket, SourceKey: source.key, SourceVersionID: source.versionID, Bucket: e.bucket, Key: e.key, Condition: options.condition}
	return writer.CommitObject(attributes, request.DeriveCondition(version))
}

// openCopySource checks the source's conditions, and opens rangeText, or the whole object if it is empty.
func (e *exchange) openCopySource(source *copySource, rangeText string) (version *metadatapb.Object, reader io.ReadCloser, length int64, err error) {
	version, reader, err = e.objects.OpenVersion(e.ctx, source.bucket, source.key, source.versionID, func(version *metadatapb.Object) (int64, int64, error) {
		if err := e.checkSourceConditions(source, version); err != nil {
			return 0, 0, err
		}
		selected, err := parseCopyRange(rangeText, version.Blob.GetSize())
		if err != nil {
			return 0, 0, err
		}
		length = selected.length
		return selected.offset, length, e.ticket.ReserveMemory(e.ctx, admission.Downloads, 2*min(length, streamBufferBytes))
	})
	return version, reader, length, err
}

// transferBytes copies length bytes to writer, and returns their checksum if chosen is set.
func transferBytes(writer *object.Writer, reader io.Reader, length int64, chosen *algorithm) (*metadatapb.ClientChecksum, error) {
	check := integrityCheck{algorithm: chosen}
	running := check.newHash()
	var destination io.Writer = writer
	if running != nil {
		destination = io.MultiWriter(running, writer)
	}
	if _, err := io.Copy(destination, reader); err != nil {
		return nil, err
	}
	digest := writer.Finish()
	if digest.Size != length {
		return nil, fmt.Errorf("read %d bytes of the copy source; expected %d", digest.Size, length)
	}
	return check.collectChecksum(running, digest), nil
}
