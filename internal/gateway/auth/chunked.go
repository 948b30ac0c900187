package auth

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"net/http"
	"strconv"
	"sync"
)

const (
	// maxChunkLineBytes bounds a chunk header or trailer line. Larger reads of chunk data bypass the buffer.
	maxChunkLineBytes = 4096
	maxTrailerLines   = 8
)

var lineReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxChunkLineBytes) }}

// chunkReader decodes aws-chunked framing in constant memory:
//
//	HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF    repeated
//	0[;chunk-signature=SIGNATURE] CRLF
//	[NAME:VALUE CRLF [x-amz-trailer-signature:SIGNATURE CRLF]]
//	CRLF
//
// A chunk's data is returned before its signature is verified; only io.EOF authenticates the body.
// Read must not be called again after an error or io.EOF.
type chunkReader struct {
	body   io.Reader
	reader *bufio.Reader
	// verifier is nil for unsigned chunks.
	verifier                  *chunkVerifier
	remaining                 int64
	inChunk                   bool
	trailerName, trailerValue string
}

func (c *chunkReader) Read(buffer []byte) (int, error) {
	if c.reader == nil {
		c.reader = lineReaderPool.Get().(*bufio.Reader)
		c.reader.Reset(c.body)
	}
	count, err := c.readData(buffer)
	if err != nil {
		c.reader.Reset(nil)
		lineReaderPool.Put(c.reader)
		c.reader = nil
	}
	return count, err
}

func (c *chunkReader) readData(buffer []byte) (int, error) {
	if c.remaining == 0 {
		if err := c.advanceChunk(); err != nil {
			return 0, err
		}
	}
	count, err := c.reader.Read(buffer[:min(int64(len(buffer)), c.remaining)])
	c.remaining -= int64(count)
	if c.verifier != nil {
		c.verifier.hash.Write(buffer[:count])
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// advanceChunk ends the current chunk and begins the next. It returns io.EOF after the last one.
func (c *chunkReader) advanceChunk() error {
	if c.inChunk {
		line, err := c.readLine()
		if err != nil {
			return err
		}
		if len(line) > 0 {
			return newFramingError("a chunk is longer than its declared size")
		}
		if err := c.verifier.verifyChunk(); err != nil {
			return err
		}
	}
	line, err := c.readLine()
	if err != nil {
		return err
	}
	sizeText, signature, _ := bytes.Cut(line, []byte(";chunk-signature="))
	size, err := strconv.ParseUint(string(sizeText), 16, 63)
	if err != nil {
		return newFramingError("a chunk header does not start with a hexadecimal size")
	}
	c.remaining, c.inChunk = int64(size), true
	if c.verifier != nil {
		c.verifier.claimed = append(c.verifier.claimed[:0], signature...)
	}
	if size > 0 {
		return nil
	}
	if err := c.verifier.verifyChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

// readTrailer reads to the end of the body. Some clients put an empty line before the trailer's signature.
func (c *chunkReader) readTrailer() error {
	var signature []byte
	for range maxTrailerLines {
		line, err := c.readLine()
		if err != nil {
			return err
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case len(line) == 0:
			if _, err := c.reader.Peek(1); err == io.EOF {
				return c.verifyTrailer(signature)
			} else if err != nil {
				return err
			}
		case bytes.EqualFold(name, []byte("x-amz-trailer-signature")):
			signature = bytes.Clone(value)
		case c.trailerName != "" && c.trailerValue == "" && bytes.EqualFold(name, []byte(c.trailerName)):
			c.trailerValue = string(value)
		default:
			return Errorf(http.StatusBadRequest, "MalformedTrailerError", "trailer %.64q is repeated or not declared in x-amz-trailer", name)
		}
	}
	return Errorf(http.StatusBadRequest, "MalformedTrailerError", "the trailer has more than %d lines", maxTrailerLines)
}

func (c *chunkReader) verifyTrailer(signature []byte) error {
	if c.trailerName == "" {
		return nil
	}
	if c.trailerValue == "" {
		return Errorf(http.StatusBadRequest, "MalformedTrailerError", "the declared trailer %.64q is missing", c.trailerName)
	}
	verifier := c.verifier
	if verifier == nil {
		return nil
	}
	digest := sha256.Sum256(append(bytes.ToLower([]byte(c.trailerName)), ":"+c.trailerValue+"\n"...))
	expected := verifier.key.computeSignature("AWS4-HMAC-SHA256-TRAILER", verifier.timestamp, verifier.scope, verifier.previous, encodeDigest(digest[:]))
	if !expected.equals(signature) {
		return Errorf(http.StatusForbidden, "SignatureDoesNotMatch", "x-amz-trailer-signature does not match the trailer")
	}
	return nil
}

// readLine returns a line without its terminator. The line is valid until the next read.
func (c *chunkReader) readLine() ([]byte, error) {
	line, err := c.reader.ReadSlice('\n')
	switch {
	case err == io.EOF:
		return nil, io.ErrUnexpectedEOF
	case errors.Is(err, bufio.ErrBufferFull):
		return nil, newFramingError("a line exceeds " + strconv.Itoa(maxChunkLineBytes) + " bytes")
	case err != nil:
		return nil, err
	}
	return bytes.TrimSuffix(line[:len(line)-1], []byte("\r")), nil
}

func newFramingError(cause string) error {
	return Errorf(http.StatusBadRequest, "IncompleteBody", "invalid aws-chunked framing: %s", cause)
}

// chunkVerifier checks the chain of chunk signatures, which starts at the request's signature.
type chunkVerifier struct {
	key              *signingKey
	timestamp, scope string
	previous         hexDigest
	// claimed and hash belong to the current chunk.
	claimed []byte
	hash    hash.Hash
	digest  [sha256.Size]byte
}

var emptyDigest = hexDigest([]byte(emptyPayloadHash))

func newChunkVerifier(claim *claim, key *signingKey) *chunkVerifier {
	verifier := &chunkVerifier{key: key, timestamp: claim.timestamp, scope: claim.scope, hash: sha256.New()}
	copy(verifier.previous[:], claim.signature)
	return verifier
}

// verifyChunk checks the chunk that has been hashed. A nil verifier accepts every chunk.
func (v *chunkVerifier) verifyChunk() error {
	if v == nil {
		return nil
	}
	v.previous = v.key.computeSignature("AWS4-HMAC-SHA256-PAYLOAD", v.timestamp, v.scope, v.previous, emptyDigest, encodeDigest(v.hash.Sum(v.digest[:0])))
	v.hash.Reset()
	if !v.previous.equals(v.claimed) {
		return Errorf(http.StatusForbidden, "SignatureDoesNotMatch", "chunk-signature does not match the chunk's data")
	}
	return nil
}
