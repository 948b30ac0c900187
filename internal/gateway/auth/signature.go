package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// maxCachedSigningKeys bounds the cache. An access key uses one entry per day and region.
const maxCachedSigningKeys = 16384

// hexDigest is a SHA-256 digest or a signature in lower-case hexadecimal.
type hexDigest [2 * sha256.Size]byte

func encodeDigest(digest []byte) (encoded hexDigest) {
	hex.Encode(encoded[:], digest)
	return encoded
}

// equals compares in constant time.
func (d *hexDigest) equals(other []byte) bool { return subtle.ConstantTimeCompare(d[:], other) == 1 }

// signingKey is the key that a secret yields for one scope.
type signingKey struct {
	secret  string
	signers sync.Pool
}

// signer is a keyed HMAC with a reusable buffer.
type signer struct {
	mac    hash.Hash
	buffer []byte
}

func deriveSigningKey(secret, scope string) *signingKey {
	material := []byte("AWS4" + secret)
	for component := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, material)
		mac.Write([]byte(component))
		material = mac.Sum(nil)
	}
	key := &signingKey{secret: secret}
	key.signers.New = func() any { return &signer{mac: hmac.New(sha256.New, material)} }
	return key
}

// computeSignature signs the lines algorithm, timestamp, scope and digests.
func (k *signingKey) computeSignature(algorithm, timestamp, scope string, digests ...hexDigest) hexDigest {
	state := k.signers.Get().(*signer)
	defer k.signers.Put(state)
	text := append(append(state.buffer[:0], algorithm...), '\n')
	text = append(append(text, timestamp...), '\n')
	text = append(text, scope...)
	for index := range digests {
		text = append(append(text, '\n'), digests[index][:]...)
	}
	state.mac.Reset()
	state.mac.Write(text)
	state.buffer = state.mac.Sum(text[:0])
	return encodeDigest(state.buffer)
}

// signingKeyCache maps a credential to its key, which saves four HMACs per request.
type signingKeyCache struct {
	mutex sync.RWMutex
	keys  map[string]*signingKey
}

func (c *signingKeyCache) getKey(credential, secret string) (*signingKey, bool) {
	c.mutex.RLock()
	key := c.keys[credential]
	c.mutex.RUnlock()
	return key, key != nil && key.secret == secret
}

func (c *signingKeyCache) addKey(credential string, key *signingKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.keys == nil || len(c.keys) >= maxCachedSigningKeys {
		c.keys = make(map[string]*signingKey)
	}
	c.keys[strings.Clone(credential)] = key
}

// matchesRequest reports whether the claimed signature is key's signature of request. Clients sign either
// the canonical encoding of the path or the encoding that they send; both name the same key.
func (c *claim) matchesRequest(request *http.Request, query Query, key *signingKey) bool {
	var storage [1024]byte
	prefix := append(append(storage[:0], request.Method...), '\n')
	if c.matchesCanonicalRequest(AppendEscapedPath(prefix, request.URL.Path), request, query, key) {
		return true
	}
	if c.matchesCanonicalRequest(append(prefix, request.URL.EscapedPath()...), request, query, key) {
		return true
	}
	// botocore signs a tab in a header as a space, and other clients keep it.
	folded, hasTab := request.Clone(request.Context()), false
	for _, values := range folded.Header {
		for index, value := range values {
			values[index], hasTab = strings.ReplaceAll(value, "\t", " "), hasTab || strings.Contains(value, "\t")
		}
	}
	return hasTab && c.matchesRequest(folded, query, key)
}

// matchesCanonicalRequest completes the canonical request whose method and path are in text, and checks its signature.
func (c *claim) matchesCanonicalRequest(text []byte, request *http.Request, query Query, key *signingKey) bool {
	text = append(appendCanonicalQuery(append(text, '\n'), query), '\n')
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		text = append(append(text, name...), ':')
		text = append(appendCanonicalHeaderValue(text, request, name), '\n')
		if len(text) > http.DefaultMaxHeaderBytes {
			return false // SignedHeaders repeats the name of a large header.
		}
	}
	text = append(append(text, '\n'), c.signedHeaders...)
	text = append(append(text, '\n'), c.payloadHash...)
	digest := sha256.Sum256(text)
	expected := key.computeSignature(signatureAlgorithm, c.timestamp, c.scope, encodeDigest(digest[:]))
	return expected.equals([]byte(c.signature))
}

func appendCanonicalQuery(text []byte, query Query) []byte {
	var storage [16]Parameter
	sorted := append(storage[:0], query...)
	slices.SortFunc(sorted, func(a, b Parameter) int { return strings.Compare(a.Name, b.Name) })
	start := len(text)
	for _, parameter := range sorted {
		if parameter.Name == "X-Amz-Signature" {
			continue
		}
		if len(text) > start {
			text = append(text, '&')
		}
		text = append(appendEscaped(text, parameter.Name, false), '=')
		text = appendEscaped(text, parameter.Value, false)
	}
	return text
}

func appendCanonicalHeaderValue(text []byte, request *http.Request, name string) []byte {
	values := lookUpHeader(request.Header, name)
	if values == nil {
		// net/http removes these headers from the map.
		switch name {
		case "host":
			return append(text, request.Host...)
		case "content-length":
			return strconv.AppendInt(text, request.ContentLength, 10)
		case "expect":
			return append(text, "100-continue"...)
		case "transfer-encoding":
			values = request.TransferEncoding
		}
	}
	for index, value := range values {
		if index > 0 {
			text = append(text, ',')
		}
		value = strings.TrimSpace(value)
		for {
			// A run of spaces counts as one.
			before, after, found := strings.Cut(value, "  ")
			text = append(text, before...)
			if !found {
				break
			}
			text, value = append(text, ' '), strings.TrimLeft(after, " ")
		}
	}
	return text
}

// lookUpHeader is header.Values without the allocation of the canonical name.
func lookUpHeader(header http.Header, name string) []string {
	var storage [64]byte
	canonical := append(storage[:0], name...)
	for index, character := range canonical {
		startsWord := index == 0 || canonical[index-1] == '-'
		if isLetter := 'a' <= character|0x20 && character|0x20 <= 'z'; isLetter && startsWord {
			canonical[index] = character &^ 0x20
		} else if isLetter {
			canonical[index] = character | 0x20
		}
	}
	return header[string(canonical)]
}
