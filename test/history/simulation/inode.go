package simulation

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
)

// pageSize is the unit in which a power loss keeps or drops unsynced writes.
const pageSize = 4096

// A nil page holds zeros. A page that a content shares with another is never modified.
type page [pageSize]byte

var zeroPage page

type content struct {
	pages []*page
	size  int64
}

func (c *content) setPage(index int, p *page) {
	for len(c.pages) <= index {
		c.pages = append(c.pages, nil)
	}
	c.pages[index] = p
}

func (c *content) getPage(index int) *page {
	if index < len(c.pages) && c.pages[index] != nil {
		return c.pages[index]
	}
	return &zeroPage
}

// inode is the bytes of a file. A sync and a disk image copy pointers to pages, and no bytes.
type inode struct {
	current, synced content
	// dirtyPages lists the indexes at which current has a page of its own.
	dirtyPages []int
}

func (n *inode) readAt(buffer []byte, offset int64) (count int, err error) {
	if remaining := max(n.current.size-offset, 0); remaining < int64(len(buffer)) {
		buffer, err = buffer[:remaining], io.EOF
	}
	for count < len(buffer) {
		position := int(offset) + count
		count += copy(buffer[count:], n.current.getPage(position / pageSize)[position%pageSize:])
	}
	return count, err
}

func (n *inode) writeAt(data []byte, offset int64) {
	n.current.size = max(n.current.size, offset+int64(len(data)))
	for position := int(offset); len(data) > 0; {
		index, start := position/pageSize, position%pageSize
		piece, target := data[:min(len(data), pageSize-start)], n.current.getPage(index)
		if !bytes.Equal(piece, target[start:start+len(piece)]) {
			if target == n.synced.getPage(index) {
				target, n.dirtyPages = new(*target), append(n.dirtyPages, index)
				n.current.setPage(index, target)
			}
			copy(target[start:], piece)
		}
		data, position = data[len(piece):], position+len(piece)
	}
}

func (n *inode) sync() {
	for _, index := range n.dirtyPages {
		n.synced.setPage(index, n.current.pages[index])
	}
	n.synced.size, n.dirtyPages = n.current.size, n.dirtyPages[:0]
}

// cloneAfterCrash keeps the synced bytes, and each unsynced page and the unsynced size with a probability of keptPercent.
func (n *inode) cloneAfterCrash(random *rand.Rand, keptPercent int) *inode {
	kept := content{slices.Clone(n.synced.pages), n.synced.size}
	for _, index := range n.dirtyPages {
		if random.IntN(100) < keptPercent {
			kept.setPage(index, new(*n.current.pages[index]))
			kept.size = max(kept.size, min(int64(index+1)*pageSize, n.current.size))
		}
	}
	if kept.size < n.current.size && random.IntN(100) < keptPercent {
		kept.size = n.current.size
	}
	return &inode{current: content{slices.Clone(kept.pages), kept.size}, synced: kept}
}
