package s3

import (
	"encoding/hex"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/gateway/auth"
)

const (
	storageClass = "STANDARD"
	// maxPooledDocumentBytes keeps unusually large buffers out of the pool.
	maxPooledDocumentBytes = 1 << 20
	// defaultKeepAliveDelay exceeds the 10 s within which an unavailable cluster is reported, so that such a
	// request still gets its 503. It is well below clients' read timeouts of 30 to 60 s.
	defaultKeepAliveDelay = 12 * time.Second
)

// document builds an XML response by appending, which journal/s3-gateway.md compares with encoding/xml.
type document struct {
	buffer []byte
	root   string
	// encodeKeys makes addKey percent-encode, for encoding-type=url.
	encodeKeys bool
}

var documentPool = sync.Pool{New: func() any { return new(document) }}

func newDocument(root string) *document {
	return startDocument(root, ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`)
}

// newErrorDocument has no namespace, because botocore finds the Error element by its unqualified name.
func newErrorDocument() *document { return startDocument("Error", "") }

func startDocument(root, attributes string) *document {
	d := documentPool.Get().(*document)
	*d = document{buffer: append(d.buffer[:0], xml.Header...), root: root}
	d.openElement(root + attributes)
	return d
}

func (d *document) openElement(name string) {
	d.buffer = append(append(append(d.buffer, '<'), name...), '>')
}

func (d *document) closeElement(name string) {
	d.buffer = append(append(append(d.buffer, '<', '/'), name...), '>')
}

func (d *document) addText(name, value string) {
	d.openElement(name)
	d.buffer = appendEscapedXML(d.buffer, value)
	d.closeElement(name)
}

func (d *document) addOptionalText(name, value string) {
	if value != "" {
		d.addText(name, value)
	}
}

// addKey adds a key, or a part of one.
func (d *document) addKey(name, key string) {
	if !d.encodeKeys {
		d.addText(name, key)
		return
	}
	d.openElement(name)
	d.buffer = auth.AppendEscapedPath(d.buffer, key)
	d.closeElement(name)
}

func (d *document) addOptionalKey(name, key string) {
	if key != "" {
		d.addKey(name, key)
	}
}

func (d *document) addInteger(name string, value int64) {
	d.openElement(name)
	d.buffer = strconv.AppendInt(d.buffer, value, 10)
	d.closeElement(name)
}

func (d *document) addBoolean(name string, value bool) { d.addText(name, strconv.FormatBool(value)) }

func (d *document) addTime(name string, unixMilliseconds int64) {
	d.openElement(name)
	// RFC3339 has a fast path in package time, which a layout with milliseconds lacks.
	moment := time.UnixMilli(unixMilliseconds).UTC()
	d.buffer = moment.AppendFormat(d.buffer, time.RFC3339)
	fraction := moment.Nanosecond() / int(time.Millisecond)
	d.buffer = append(d.buffer[:len(d.buffer)-1], '.', '0'+byte(fraction/100), '0'+byte(fraction/10%10), '0'+byte(fraction%10), 'Z')
	d.closeElement(name)
}

// addETag escapes the quotes as S3 does, for clients that search the text.
func (d *document) addETag(md5 []byte, partCount uint32) {
	d.buffer = append(d.buffer, "<ETag>&quot;"...)
	d.buffer = appendETag(d.buffer, md5, partCount)
	d.buffer = append(d.buffer, "&quot;</ETag>"...)
}

func appendETag(buffer, md5 []byte, partCount uint32) []byte {
	buffer = hex.AppendEncode(buffer, md5)
	if partCount > 0 {
		buffer = strconv.AppendUint(append(buffer, '-'), uint64(partCount), 10)
	}
	return buffer
}

// setETag spells the header as older htslib requires.
func (e *exchange) setETag(md5 []byte, partCount uint32) {
	var storage [48]byte
	e.setHeader("ETag", string(append(appendETag(append(storage[:0], '"'), md5, partCount), '"')))
}

var xmlEscapes = func() (table [256]string) {
	for character := range int64(' ') {
		table[character] = "&#x" + strconv.FormatInt(character, 16) + ";"
	}
	table['&'], table['<'], table['>'], table['"'] = "&amp;", "&lt;", "&gt;", "&quot;"
	return table
}()

// appendEscapedXML writes a control character as a character reference, as S3 does. An XML 1.0 parser rejects
// that, which is safer than xml.EscapeText's replacement character: a listing must not name a different key.
func appendEscapedXML(buffer []byte, text string) []byte {
	start := 0
	for index := range len(text) {
		if escape := xmlEscapes[text[index]]; escape != "" {
			buffer = append(append(buffer, text[start:index]...), escape...)
			start = index + 1
		}
	}
	return append(buffer, text[start:]...)
}

// replaceInvalidXML makes text that is only informational acceptable to every XML parser.
func replaceInvalidXML(text string) string {
	return strings.Map(func(character rune) rune {
		if character < ' ' && character != '\t' && character != '\n' && character != '\r' || character == 0xfffe || character == 0xffff {
			return utf8.RuneError
		}
		return character
	}, text)
}

// writeDocument closes the root element, sends the document and releases it.
func (e *exchange) writeDocument(status int, d *document) {
	d.closeElement(d.root)
	text := d.buffer
	if e.keptAlive {
		text = text[len(xml.Header):]
	} else {
		e.setHeader("Content-Type", "application/xml")
		if status < http.StatusBadRequest || !e.setHTSlibFraming() {
			e.setHeader("Content-Length", strconv.Itoa(len(text)))
		}
		e.response.WriteHeader(status)
	}
	// After a failed write the server closes the connection.
	_, _ = e.ticket.WriteBody(text)
	if cap(d.buffer) <= maxPooledDocumentBytes {
		documentPool.Put(d)
	}
}

// setHTSlibFraming prepares a reply that may hold an error, and reports whether the request is a write of htslib. That notices
// a failed upload only if the reply has no numeric header and ends its connection. See journal/bugs/n253-samtools-misses-a-failed-upload.md.
func (e *exchange) setHTSlibFraming() bool {
	if e.request.Method == http.MethodGet || !strings.HasPrefix(e.request.UserAgent(), "htslib/") {
		return false
	}
	e.response.Header().Del("Retry-After")
	e.setHeader("Connection", "close")
	e.setHeader("Transfer-Encoding", "identity")
	return true
}

// runWithKeepAlive calls work, which must not use the response. If work is slow, it sends status 200 and then
// whitespace, as S3 does; the result or the error then follows in the body.
// If writesVersion is set, the status waits for announceVersion, which only reads of bounded duration precede.
func (e *exchange) runWithKeepAlive(writesVersion bool, work func() error) error {
	if err := e.attempt.Prolong(); err != nil {
		return err
	}
	e.keepAdmitted()
	finished := make(chan struct{})
	var sender sync.WaitGroup
	sender.Go(func() {
		for delay := e.keepAliveDelay; ; delay = e.keepAliveDelay / 2 {
			select {
			case <-finished:
				return
			case <-time.After(delay):
			}
			text, versionID := " ", e.expectedVersionID.Load()
			if writesVersion && versionID == nil {
				continue
			}
			if !e.keptAlive {
				e.setHeader("Content-Type", "application/xml")
				e.setHeader("X-Accel-Buffering", "no") // Otherwise nginx holds the whitespace.
				e.setHTSlibFraming()
				if writesVersion && *versionID != "" {
					e.sentVersionID = *versionID
					e.setHeader(versionIDHeader, *versionID)
				}
				e.keptAlive, text = true, xml.Header
			}
			// A failed write cancels the request's context, which ends work.
			_, _ = e.ticket.WriteBody([]byte(text))
			_ = http.NewResponseController(e.response).Flush()
		}
	})
	defer sender.Wait()
	defer close(finished)
	return work()
}
