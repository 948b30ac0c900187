package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// minPartBytes applies to every part but the last.
const minPartBytes = 5 << 20

// maxPartDigestBytes bounds the parts' checksums in an object's record, which every read and listing decodes.
const maxPartDigestBytes = 4 << 10

// completion is a client's description of the object that an upload is to become.
type completion struct {
	XMLName xml.Name        `xml:"CompleteMultipartUpload"`
	Parts   []completedPart `xml:"Part"`

	// The remaining fields come from the headers.
	algorithm                  *algorithm
	checksumText, checksumType string
	sizeText                   string
}

type completedPart struct {
	PartNumber uint32
	ETag       string
	// Checksums holds ChecksumCRC32 and the like.
	Checksums []struct {
		XMLName xml.Name
		Value   string `xml:",chardata"`
	} `xml:",any"`
}

func (e *exchange) completeMultipartUpload() error {
	id, err := e.getUploadID()
	if err != nil {
		return err
	}
	condition, err := parseWriteCondition(e.request.Header)
	if err != nil {
		return err
	}
	request := completion{checksumType: e.getHeader("X-Amz-Checksum-Type"), sizeText: e.getHeader("X-Amz-Mp-Object-Size")}
	// In this operation a checksum header describes the object, not the body.
	if request.algorithm, request.checksumText, err = findChecksumHeader(e.request.Header); err != nil {
		return err
	}
	check, err := parseContentMD5(e.request.Header)
	if err != nil {
		return err
	}
	if err := e.readXML(check, &request, false); err != nil {
		return err
	}
	expectedMD5, err := request.computeMD5()
	if err != nil {
		return err
	}
	var version *metadatapb.Object
	err = e.runWithKeepAlive(true, func() (err error) {
		version, err = e.objects.CompleteUpload(e.ctx, object.CompleteRequest{
			Bucket: e.bucket, Key: e.key, UploadID: id, SelectParts: request.selectParts, Condition: condition, AnnounceVersion: e.announceVersion})
		return err
	})
	if err != nil {
		return err
	}
	if !bytes.Equal(version.Md5, expectedMD5) || int(version.PartCount) != len(request.Parts) {
		return fmt.Errorf("%w: it was completed with a different list of parts", metadata.ErrNoSuchUpload)
	}
	if err := e.checkAnnouncedVersion(version); err != nil {
		return err
	}
	e.setNewVersionHeader(version)
	result := e.newUploadDocument("CompleteMultipartUploadResult")
	result.addText("Location", e.formatLocation())
	result.addETag(version.Md5, version.PartCount)
	result.addObjectChecksum(version)
	e.writeDocument(http.StatusOK, result)
	return nil
}

func (e *exchange) formatLocation() string {
	scheme := "http://"
	if e.request.TLS != nil {
		scheme = "https://"
	}
	return string(auth.AppendEscapedPath([]byte(scheme+e.request.Host), e.request.URL.Path))
}

// computeMD5 validates the order of the part list, and returns the MD5 of the parts' MD5s.
func (c *completion) computeMD5() ([]byte, error) {
	if len(c.Parts) == 0 || len(c.Parts) > maxPartNumber {
		return nil, newBadRequest("MalformedXML", "the request lists %d parts; expected 1 to %d", len(c.Parts), maxPartNumber)
	}
	sum := md5.New()
	for index, part := range c.Parts {
		if index > 0 && part.PartNumber <= c.Parts[index-1].PartNumber {
			return nil, newBadRequest("InvalidPartOrder", "part %d follows part %d; expected ascending part numbers", part.PartNumber, c.Parts[index-1].PartNumber)
		}
		// A malformed ETag matches no part, which is reported once the upload is known to exist.
		digest, _ := hex.DecodeString(unquoteETag(part.ETag))
		sum.Write(digest)
	}
	return sum.Sum(nil), nil
}

// selectParts checks the part list against stored, which is in part order, and derives the object's attributes.
func (c *completion) selectParts(upload *metadatapb.Upload, stored []*metadatapb.Part) ([]*metadatapb.Part, *metadatapb.Attributes, error) {
	selected := make([]*metadatapb.Part, 0, len(c.Parts))
	for index := range c.Parts {
		listed := &c.Parts[index]
		for len(stored) > 0 && stored[0].Number < listed.PartNumber {
			stored = stored[1:]
		}
		if len(stored) == 0 || stored[0].Number != listed.PartNumber {
			return nil, nil, listed.newError("part %d has not been uploaded", listed.PartNumber)
		}
		if err := listed.checkPart(stored[0]); err != nil {
			return nil, nil, err
		}
		selected = append(selected, stored[0])
	}
	if err := c.checkSizes(selected); err != nil {
		return nil, nil, err
	}
	objectChecksum, err := c.deriveChecksum(upload.Attributes.GetChecksum(), selected)
	if err != nil {
		return nil, nil, err
	}
	return selected, &metadatapb.Attributes{
		Headers: upload.Attributes.GetHeaders(), Tags: upload.Attributes.GetTags(), Checksum: objectChecksum,
		RequestedLock: upload.Attributes.GetRequestedLock(),
	}, nil
}

func (p *completedPart) newError(format string, arguments ...any) error {
	return auth.Errorf(http.StatusBadRequest, "InvalidPart", format, arguments...).
		WithDetail("PartNumber", p.PartNumber).WithDetail("ETag", fmt.Sprintf("%.80s", unquoteETag(p.ETag)))
}

func (p *completedPart) checkPart(stored *metadatapb.Part) error {
	if actual := hex.EncodeToString(stored.Md5); !strings.EqualFold(unquoteETag(p.ETag), actual) {
		return p.newError("the ETag of part %d is %q, not %.80q", p.PartNumber, actual, unquoteETag(p.ETag))
	}
	for _, element := range p.Checksums {
		name, isChecksum := strings.CutPrefix(element.XMLName.Local, "Checksum")
		value := strings.TrimSpace(element.Value)
		if !isChecksum || value == "" {
			continue
		}
		if actual := findPartChecksum(stored, name); actual == nil || formatChecksum(actual, 0) != value {
			return p.newError("part %d was not uploaded with the %.16s checksum %.100q", p.PartNumber, name, value)
		}
	}
	return nil
}

// findPartChecksum returns nil if the part has no checksum of that algorithm.
func findPartChecksum(part *metadatapb.Part, algorithmName string) *metadatapb.ClientChecksum {
	switch algorithmName {
	case algorithmCRC64NVME.name:
		return newBlobChecksum(part.Blob.GetChecksum())
	case part.Checksum.GetAlgorithm():
		return part.Checksum
	default:
		return nil
	}
}

func (c *completion) checkSizes(parts []*metadatapb.Part) error {
	var total int64
	for index, part := range parts {
		size := part.Blob.GetSize()
		if size < minPartBytes && index < len(parts)-1 {
			return newSizeError("EntityTooSmall", size, "MinSizeAllowed", minPartBytes,
				fmt.Sprintf("part %d has %d bytes; every part but the last needs at least %d", part.Number, size, minPartBytes)).
				WithDetail("PartNumber", part.Number)
		}
		total += size
	}
	if total > maxObjectBytes {
		return newSizeError("EntityTooLarge", total, "MaxSizeAllowed", maxObjectBytes,
			fmt.Sprintf("the parts have %d bytes; the limit is %d", total, int64(maxObjectBytes)))
	}
	if c.sizeText != "" && c.sizeText != strconv.FormatInt(total, 10) {
		return newBadRequest("InvalidRequest", "x-amz-mp-object-size is %q, but the parts have %d bytes", c.sizeText, total)
	}
	return nil
}

// deriveChecksum computes the checksum that the upload or the request declared, and compares it with the request's.
func (c *completion) deriveChecksum(declared *metadatapb.ClientChecksum, parts []*metadatapb.Part) (*metadatapb.ClientChecksum, error) {
	expectedText, _, hasPartCount := strings.Cut(c.checksumText, "-")
	switch {
	case declared == nil && c.algorithm == nil:
		return nil, nil
	case declared == nil:
		composite := hasPartCount || c.algorithm.polynomial == nil || strings.EqualFold(c.checksumType, checksumTypeComposite)
		declared = &metadatapb.ClientChecksum{Algorithm: c.algorithm.name, Composite: composite}
	case c.algorithm != nil && c.algorithm.name != declared.Algorithm,
		c.checksumType != "" && !strings.EqualFold(c.checksumType, getChecksumType(declared)):
		return nil, newBadRequest("InvalidRequest", "the upload was created with a %s %s checksum, and the request has another", getChecksumType(declared), declared.Algorithm)
	}
	actual, err := combineChecksums(algorithmsByName[declared.Algorithm], declared.Composite, parts)
	if err != nil || c.algorithm == nil {
		return actual, err
	}
	expected, err := c.algorithm.decodeDigest(expectedText)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(expected, actual.Digest) {
		return nil, newDigestMismatch(c.algorithm.responseHeader, expected, actual.Digest)
	}
	return actual, nil
}

// combineChecksums hashes the parts' digests if composite is set, and otherwise derives the CRC of all their bytes.
func combineChecksums(chosen *algorithm, composite bool, parts []*metadatapb.Part) (*metadatapb.ClientChecksum, error) {
	digests := chosen.newHash()
	var crc uint64
	var padded [8]byte
	var partDigests []byte
	for _, part := range parts {
		value := findPartChecksum(part, chosen.name)
		if len(parts)*chosen.digestSize <= maxPartDigestBytes {
			partDigests = append(partDigests, value.GetDigest()...)
		}
		switch {
		case value == nil:
			return nil, newBadRequest("InvalidRequest", "part %d was uploaded without a %s checksum", part.Number, chosen.name)
		case composite:
			digests.Write(value.Digest)
		default:
			copy(padded[len(padded)-chosen.digestSize:], value.Digest)
			crc = chosen.polynomial.Combine(crc, binary.BigEndian.Uint64(padded[:]), part.Blob.GetSize())
		}
	}
	if composite {
		return &metadatapb.ClientChecksum{Algorithm: chosen.name, Digest: digests.Sum(nil), Composite: true, PartDigests: partDigests}, nil
	}
	return &metadatapb.ClientChecksum{Algorithm: chosen.name, Digest: binary.BigEndian.AppendUint64(nil, crc)[len(padded)-chosen.digestSize:], PartDigests: partDigests}, nil
}
