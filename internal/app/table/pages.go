package table

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
)

// nodesPerPage sets what the first write to a frozen page copies: at most 8 KiB for small records.
const nodesPerPage = 32

// pagedBytes is a byte array that grows without copying. It is a sequence of nodes, which are hashed
// separately and never cross a page.
type pagedBytes struct {
	nodeSize int
	size     int
	pages    [][]byte
	frozen   *Frozen
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (p *pagedBytes) getPageSize() int { return nodesPerPage * p.nodeSize }

func (p *pagedBytes) countNodes() int { return divideRoundingUp(p.size, p.nodeSize) }

// getRange returns read-only bytes, which must lie in one node.
func (p *pagedBytes) getRange(offset, size int) []byte {
	return p.pages[offset/p.getPageSize()][offset%p.getPageSize():][:size:size]
}

func (p *pagedBytes) getNode(index int) []byte {
	return p.getRange(index*p.nodeSize, min(p.nodeSize, p.size-index*p.nodeSize))
}

// modifyRange is getRange for writing. It first copies a page that a Frozen still needs.
func (p *pagedBytes) modifyRange(offset, size int) []byte {
	if p.frozen != nil {
		index, releasedCount := offset/p.getPageSize(), int(p.frozen.releasedCount.Load())
		switch shared := p.frozen.pages; {
		case releasedCount == len(shared):
			p.frozen = nil
		case releasedCount <= index && index < len(shared) && &shared[index][0] == &p.pages[index][0]:
			p.pages[index] = bytes.Clone(p.pages[index])
		}
	}
	return p.getRange(offset, size)
}

// resize leaves added bytes undefined.
func (p *pagedBytes) resize(size int) {
	pageCount := divideRoundingUp(size, p.getPageSize())
	for len(p.pages) < pageCount {
		p.pages = append(p.pages, make([]byte, p.getPageSize()))
	}
	p.pages = slices.Delete(p.pages, pageCount, len(p.pages))
	p.size = size
}

// Frozen is a copy-on-write view of a table's records. One goroutine may use it while another changes the table.
type Frozen struct {
	size  int
	pages [][]byte
	// releasedCount is the number of leading pages that the table may overwrite again.
	releasedCount atomic.Int64
}

// Freeze returns the current records without copying them. The previous view must have been released.
func (t *Table) Freeze() *Frozen {
	if previous := t.records.frozen; previous != nil && int(previous.releasedCount.Load()) < len(previous.pages) {
		panic("table is frozen while an earlier view is in use")
	}
	t.records.frozen = &Frozen{size: t.records.size, pages: slices.Clone(t.records.pages)}
	return t.records.frozen
}

// WriteTo writes the concatenated records, and releases each page once it is written.
func (f *Frozen) WriteTo(writer io.Writer) (int64, error) {
	writtenSize := 0
	for _, page := range f.pages {
		count, err := writer.Write(page[:min(len(page), f.size-writtenSize)])
		writtenSize += count
		if err != nil {
			return int64(writtenSize), err
		}
		f.releasedCount.Add(1)
	}
	return int64(writtenSize), nil
}

// Release ends the use of the view.
func (f *Frozen) Release() { f.releasedCount.Store(int64(len(f.pages))) }
