package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
)

// Values of x-amz-content-sha256.
const (
	emptyPayloadHash          = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	unsignedPayload           = "UNSIGNED-PAYLOAD"
	unsignedChunksWithTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks              = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// Payload is a request body without its framing. Read returns io.EOF only if the body is complete and
// matches its signature, and otherwise an *Error. If the size is known, the Read that would return the last
// byte returns the error instead, so a caller that stops at the size cannot miss it.
type Payload struct {
	// Size is the declared number of bytes, or -1.
	Size int64
	// Signer describes the request's signature.
	Signer Signer

	source    io.Reader
	chunks    *chunkReader
	readCount int64
	err       error
	// hash is nil unless the signature covers the SHA-256 of the whole body.
	hash         hash.Hash
	expectedHash [sha256.Size]byte
	scratch      [sha256.Size]byte
}

func (p *Payload) initialize(request *http.Request, claim *claim, key *signingKey) error {
	*p = Payload{Size: request.ContentLength, source: request.Body}
	decodedLength := GetHeader(request.Header, "X-Amz-Decoded-Content-Length")
	trailerName := GetHeader(request.Header, "X-Amz-Trailer")
	mode := claim.payloadHash
	if mode == unsignedPayload && (decodedLength != "" || trailerName != "") &&
		strings.Contains(GetHeader(request.Header, "Content-Encoding"), "aws-chunked") {
		mode = unsignedChunksWithTrailer
	}
	switch mode {
	case unsignedPayload:
	case unsignedChunksWithTrailer, signedChunks, signedChunksWithTrailer:
		p.Size = -1
		if decodedLength != "" {
			size, err := strconv.ParseUint(decodedLength, 10, 63)
			if err != nil {
				return Errorf(http.StatusBadRequest, "InvalidArgument", "x-amz-decoded-content-length is %.64q; expected a byte count", decodedLength)
			}
			p.Size = int64(size)
		}
		p.chunks = &chunkReader{body: request.Body, trailerName: trailerName}
		if mode != unsignedChunksWithTrailer {
			p.chunks.verifier = newChunkVerifier(claim, key)
		}
		p.source = p.chunks
		return nil
	default:
		if err := p.expectHash(mode); err != nil {
			return err
		}
	}
	if trailerName != "" {
		return Errorf(http.StatusBadRequest, "InvalidRequest", "x-amz-trailer requires a STREAMING- value of x-amz-content-sha256, not %q", mode)
	}
	if p.Size == 0 {
		p.err = io.EOF
	}
	return nil
}

func (p *Payload) expectHash(payloadHash string) error {
	if p.Size == 0 && payloadHash == emptyPayloadHash {
		return nil
	}
	var encoded hexDigest
	copy(encoded[:], payloadHash)
	if _, err := hex.Decode(p.expectedHash[:], encoded[:]); err != nil || len(payloadHash) != len(encoded) {
		return Errorf(http.StatusBadRequest, "InvalidArgument", "x-amz-content-sha256 is %.80q; expected a hexadecimal SHA-256, %s, %s, %s or %s",
			payloadHash, unsignedPayload, unsignedChunksWithTrailer, signedChunks, signedChunksWithTrailer)
	}
	p.hash = sha256.New()
	if p.Size == 0 {
		return p.verifyBody()
	}
	return nil
}

func (p *Payload) Read(buffer []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	count, err := p.source.Read(buffer)
	p.readCount += int64(count)
	if p.hash != nil {
		p.hash.Write(buffer[:count])
	}
	for err == nil && p.readCount == p.Size {
		// Consume the final chunk and the trailer.
		var excess int
		excess, err = p.source.Read(p.scratch[:])
		p.readCount += int64(excess)
	}
	switch {
	case p.Size >= 0 && p.readCount > p.Size:
		p.err = Errorf(http.StatusBadRequest, "IncompleteBody", "the body is longer than its declared %d bytes", p.Size)
	case err == nil:
		return count, nil
	case err == io.EOF:
		if p.err = p.verifyBody(); p.err == nil {
			p.err = io.EOF
			return count, io.EOF
		}
	default:
		p.err = p.convertReadError(err)
	}
	return 0, p.err
}

func (p *Payload) verifyBody() error {
	if p.readCount < p.Size {
		return Errorf(http.StatusBadRequest, "IncompleteBody", "the body has %d of its declared %d bytes", p.readCount, p.Size)
	}
	if p.hash == nil {
		return nil
	}
	if actual := p.hash.Sum(p.scratch[:0]); !bytes.Equal(actual, p.expectedHash[:]) {
		return Errorf(http.StatusBadRequest, "XAmzContentSHA256Mismatch", "the body's SHA-256 is %x, but x-amz-content-sha256 is %x", actual, p.expectedHash)
	}
	return nil
}

func (p *Payload) convertReadError(err error) error {
	if rejection, ok := errors.AsType[*Error](err); ok {
		return rejection
	}
	code := "IncompleteBody"
	if errors.Is(err, os.ErrDeadlineExceeded) {
		code = "RequestTimeout"
	}
	return Errorf(http.StatusBadRequest, code, "reading the body failed after %d bytes: %v", p.readCount, err)
}

// Close does nothing: the HTTP server closes the underlying body.
func (p *Payload) Close() error { return nil }

// GetTrailer returns the value of the trailer that x-amz-trailer names. It is valid once Read has returned io.EOF.
func (p *Payload) GetTrailer() string {
	if p.chunks == nil {
		return ""
	}
	return p.chunks.trailerValue
}

// GetSignedHash returns the SHA-256 that Read verifies, or nil.
func (p *Payload) GetSignedHash() []byte {
	if p.hash == nil {
		return nil
	}
	return p.expectedHash[:]
}
