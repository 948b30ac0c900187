package rawtcp

import (
	"net"
	"sync"
)

// MaxRecordSize is the plaintext limit of one TLS record.
const MaxRecordSize = 16 << 10

// RecordConn lies under crypto/tls, which would make a system call for each record.
type RecordConn struct {
	net.Conn
	// records, if not nil, collects what is written. The mutex is there because the TLS reader can write too.
	records []byte
	mutex   sync.Mutex
}

// NetConn returns the underlying connection.
func (c *RecordConn) NetConn() net.Conn { return c.Conn }

func (c *RecordConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records == nil {
		return c.Conn.Write(record)
	}
	c.records = append(c.records, record...)
	return len(record), nil
}

// SwapRecords makes Write append to records, unless that is nil, and returns what it has appended before.
func (c *RecordConn) SwapRecords(records []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records, c.records = c.records, records
	return records
}

// FlushRecords writes the collected records, and ends the collecting. Write does not block meanwhile, so neither does
// the alert of tls.Conn.Close. A failure closes the connection, since TLS takes the records as sent.
func (c *RecordConn) FlushRecords() error {
	for {
		c.mutex.Lock()
		records := c.records
		if c.records = records[len(records):]; len(records) == 0 {
			c.records = nil
		}
		c.mutex.Unlock()
		if len(records) == 0 {
			return nil
		}
		if _, err := c.Conn.Write(records); err != nil {
			_ = c.Close() // The write's error says more.
			c.SwapRecords(nil)
			return err
		}
	}
}

type recordListener struct{ net.Listener }

// NewRecordListener returns a listener whose connections are of type *RecordConn.
func NewRecordListener(plain net.Listener) net.Listener { return recordListener{plain} }

func (l recordListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &RecordConn{Conn: accepted}, nil
}
