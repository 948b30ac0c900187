package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	checksumTypeComposite  = "COMPOSITE"
	checksumTypeFullObject = "FULL_OBJECT"
)

// algorithm is one of S3's additional checksums.
type algorithm struct {
	name, responseHeader string
	digestSize           int
	newHash              func() hash.Hash
	// polynomial is set if the checksums of parts combine into that of the whole object.
	polynomial *checksum.Polynomial
}

var (
	algorithmsByName   = map[string]*algorithm{}
	algorithmsByHeader = map[string]*algorithm{}
	castagnoliTable    = crc32.MakeTable(crc32.Castagnoli)

	// Package object computes the first two for every blob, and package auth the third for a signed payload.
	algorithmCRC64NVME = registerAlgorithm("CRC64NVME", crc64nvme.New, &checksum.CRC64NVME)
	algorithmMD5       = registerAlgorithm("MD5", md5.New, nil)
	algorithmSHA256    = registerAlgorithm("SHA256", sha256.New, nil)
	_                  = registerAlgorithm("CRC32", crc32.NewIEEE, &checksum.CRC32)
	_                  = registerAlgorithm("CRC32C", func() hash.Hash { return crc32.New(castagnoliTable) }, &checksum.CRC32C)
	_                  = registerAlgorithm("SHA1", sha1.New, nil)
	_                  = registerAlgorithm("SHA512", sha512.New, nil)
	_                  = registerAlgorithm("XXHASH64", xxhash.New, nil)
	_                  = registerAlgorithm("XXHASH3", xxh3.New, nil)
	_                  = registerAlgorithm("XXHASH128", xxh3.New128, nil)
)

func registerAlgorithm[Hash hash.Hash](name string, newHash func() Hash, polynomial *checksum.Polynomial) *algorithm {
	registered := &algorithm{
		name:           name,
		responseHeader: "x-amz-checksum-" + strings.ToLower(name),
		digestSize:     newHash().Size(),
		newHash:        func() hash.Hash { return newHash() },
		polynomial:     polynomial,
	}
	algorithmsByName[name] = registered
	algorithmsByHeader[http.CanonicalHeaderKey(registered.responseHeader)] = registered
	return registered
}

// parseAlgorithm returns nil for an empty name.
func parseAlgorithm(name string) (*algorithm, error) {
	found := algorithmsByName[strings.ToUpper(name)]
	if found == nil && name != "" {
		return nil, newBadRequest("InvalidRequest", "checksum algorithm %q is unknown", name)
	}
	return found, nil
}

func (a *algorithm) decodeDigest(text string) ([]byte, error) {
	digest, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(digest) != a.digestSize {
		return nil, newBadRequest("BadDigest", "%s is %q; expected %d bytes in base64", a.responseHeader, text, a.digestSize)
	}
	return digest, nil
}

// findChecksumHeader returns the request's one x-amz-checksum-ALGORITHM header, or a nil algorithm.
func findChecksumHeader(header http.Header) (found *algorithm, value string, err error) {
	for name, values := range header {
		if !strings.HasPrefix(name, "X-Amz-Checksum-") || algorithmsByHeader[name] == nil {
			continue
		}
		if found != nil || len(values) != 1 {
			return nil, "", newBadRequest("InvalidRequest", "the request has more than one x-amz-checksum-* value")
		}
		found, value = algorithmsByHeader[name], values[0]
	}
	return found, value, nil
}

// integrityCheck holds what a client declared about a body.
type integrityCheck struct {
	contentMD5 []byte
	// algorithm, if set, is computed and stored. It is compared with expected or with the trailer.
	algorithm *algorithm
	expected  []byte
	inTrailer bool
}

func parseContentMD5(header http.Header) (integrityCheck, error) {
	values := header["Content-Md5"]
	if len(values) == 0 {
		return integrityCheck{}, nil
	}
	digest, err := algorithmMD5.decodeDigest(values[0])
	if err != nil {
		return integrityCheck{}, newBadRequest("InvalidDigest", "Content-MD5 is %q; expected %d bytes in base64", values[0], md5.Size)
	}
	return integrityCheck{contentMD5: digest}, nil
}

func parseIntegrityCheck(header http.Header) (check integrityCheck, err error) {
	if check, err = parseContentMD5(header); err != nil {
		return check, err
	}
	var value string
	if check.algorithm, value, err = findChecksumHeader(header); err != nil {
		return check, err
	}
	switch trailer := auth.GetHeader(header, "X-Amz-Trailer"); {
	case trailer != "" && check.algorithm != nil:
		err = newBadRequest("InvalidRequest", "the request has both a checksum header and a checksum trailer")
	case trailer != "":
		check.algorithm, check.inTrailer = algorithmsByHeader[http.CanonicalHeaderKey(trailer)], true
		if check.algorithm == nil {
			err = newBadRequest("InvalidRequest", "x-amz-trailer is %q; expected one x-amz-checksum-* name", trailer)
		}
	case check.algorithm != nil:
		check.expected, err = check.algorithm.decodeDigest(value)
	default:
		check.algorithm, err = parseAlgorithm(auth.GetHeader(header, "X-Amz-Sdk-Checksum-Algorithm"))
	}
	return check, err
}

// newHash returns nil if there is no algorithm or object.Digest already has its value.
func (c *integrityCheck) newHash() hash.Hash {
	if c.algorithm == nil || c.algorithm == algorithmCRC64NVME || c.algorithm == algorithmMD5 {
		return nil
	}
	return c.algorithm.newHash()
}

// attach makes body compute the checksum, unless another layer does.
func (c *integrityCheck) attach(body *requestBody) {
	if c.algorithm != algorithmSHA256 || body.payload.GetSignedHash() == nil {
		body.hash = c.newHash()
	}
}

// verify compares a completely read body with the declared values, and returns the checksum to store, if any.
func (c *integrityCheck) verify(body *requestBody, digest object.Digest) (*metadatapb.ClientChecksum, error) {
	if c.contentMD5 != nil && !bytes.Equal(c.contentMD5, digest.MD5) {
		return nil, newDigestMismatch("Content-MD5", c.contentMD5, digest.MD5)
	}
	if c.algorithm == nil {
		return nil, nil
	}
	actual := c.collectChecksum(body.hash, digest)
	if actual.Digest == nil {
		actual.Digest = bytes.Clone(body.payload.GetSignedHash())
	}
	expected := c.expected
	if c.inTrailer {
		var err error
		if expected, err = c.algorithm.decodeDigest(body.payload.GetTrailer()); err != nil {
			return nil, err
		}
	}
	if expected != nil && !bytes.Equal(expected, actual.Digest) {
		return nil, newDigestMismatch(c.algorithm.responseHeader, expected, actual.Digest)
	}
	return actual, nil
}

// collectChecksum takes the value from running, which came from newHash, or from digest.
func (c *integrityCheck) collectChecksum(running hash.Hash, digest object.Digest) *metadatapb.ClientChecksum {
	if c.algorithm == nil {
		return nil
	}
	result := &metadatapb.ClientChecksum{Algorithm: c.algorithm.name}
	switch {
	case running != nil:
		result.Digest = running.Sum(nil)
	case c.algorithm == algorithmCRC64NVME:
		result.Digest = binary.BigEndian.AppendUint64(nil, digest.Checksum)
	case c.algorithm == algorithmMD5:
		result.Digest = digest.MD5
	}
	return result
}

func newDigestMismatch(name string, expected, actual []byte) error {
	return newBadRequest("BadDigest", "%s is %s, but the data has %s", name,
		base64.StdEncoding.EncodeToString(expected), base64.StdEncoding.EncodeToString(actual))
}

// newBlobChecksum returns the CRC-64/NVME that every blob has.
func newBlobChecksum(sum uint64) *metadatapb.ClientChecksum {
	return &metadatapb.ClientChecksum{Algorithm: algorithmCRC64NVME.name, Digest: binary.BigEndian.AppendUint64(nil, sum)}
}

// getObjectChecksum returns the checksum that the object's writer chose, or else its CRC-64/NVME.
func getObjectChecksum(version *metadatapb.Object) *metadatapb.ClientChecksum {
	if stored := version.Attributes.GetChecksum(); len(stored.GetDigest()) > 0 && algorithmsByName[stored.Algorithm] != nil {
		return stored
	}
	return newBlobChecksum(version.Blob.GetChecksum())
}

// getCompletedPartChecksum returns the checksum of one of version's parts, or nil if it was not kept.
func getCompletedPartChecksum(version *metadatapb.Object, number int) *metadatapb.ClientChecksum {
	stored := getObjectChecksum(version)
	size := len(stored.Digest)
	if len(stored.PartDigests) < number*size {
		return nil
	}
	return &metadatapb.ClientChecksum{Algorithm: stored.Algorithm, Digest: stored.PartDigests[(number-1)*size : number*size]}
}

// formatChecksum appends the part count to a composite checksum, which tells clients not to compare it with the bytes.
// A partCount of zero omits it.
func formatChecksum(value *metadatapb.ClientChecksum, partCount uint32) string {
	text := base64.StdEncoding.EncodeToString(value.Digest)
	if value.Composite && partCount > 0 {
		text += "-" + strconv.Itoa(int(partCount))
	}
	return text
}

func getChecksumType(value *metadatapb.ClientChecksum) string {
	if value.Composite {
		return checksumTypeComposite
	}
	return checksumTypeFullObject
}

func (e *exchange) setChecksumHeader(value *metadatapb.ClientChecksum, partCount uint32) {
	if value != nil {
		e.setHeader(algorithmsByName[value.Algorithm].responseHeader, formatChecksum(value, partCount))
	}
}

func (d *document) addChecksum(value *metadatapb.ClientChecksum, partCount uint32) {
	if value != nil {
		d.addText("Checksum"+value.Algorithm, formatChecksum(value, partCount))
	}
}

func (d *document) addObjectChecksum(version *metadatapb.Object) {
	value := getObjectChecksum(version)
	d.addChecksum(value, version.PartCount)
	d.addText("ChecksumType", getChecksumType(value))
}
