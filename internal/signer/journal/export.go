package journal

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
)

// maxReadSize bounds the content of one ReadResult.
const maxReadSize = 4 << 20

// Read asks for the list of one replica's segments or, if Name is set, for that segment from Offset on.
type Read struct {
	Replica string `json:"replica"`
	Name    string `json:"name,omitempty"`
	Offset  int64  `json:"offset,omitempty"`
}

// ReadResult answers a Read. Gaps are those before, between and after Segments.
type ReadResult struct {
	Segments []Segment `json:"segments,omitempty"`
	Gaps     []Gap     `json:"gaps,omitempty"`
	Content  []byte    `json:"content,omitempty"`
}

// ReadSegments answers read. The caller must check that read.Replica names a member of the cluster.
func (j *Journal) ReadSegments(read Read) (result ReadResult, err error) {
	source := j.getStore(read.Replica)
	if read.Name == "" {
		result.Segments, err = source.listSegments()
		result.Gaps = j.findBoundaryGaps(source, result.Segments, time.Time{})
		return result, err
	}
	if _, isValid := parseSegmentName(read.Name); !isValid || read.Offset < 0 {
		return result, fmt.Errorf("read has name %q and offset %d, expected a range of a segment", read.Name, read.Offset)
	}
	result.Content, err = source.readRange(read.Name, read.Offset, maxReadSize)
	return result, err
}

// AuditEntry is one signature, command or gap of the replica that recorded it.
type AuditEntry struct {
	Time    time.Time `json:"time,omitzero"`
	Replica string    `json:"replica"`
	// Exactly one of these is set.
	Signature *ExportedSignature `json:"signature,omitempty"`
	Command   *Event             `json:"command,omitempty"`
	Gap       *Gap               `json:"gap,omitempty"`
}

// AuditCounts has the number of entries of each kind.
type AuditCounts struct{ SignatureCount, CommandCount, GapCount int }

// AddEntry counts entry.
func (c *AuditCounts) AddEntry(entry AuditEntry) {
	switch {
	case entry.Signature != nil:
		c.SignatureCount++
	case entry.Command != nil:
		c.CommandCount++
	case entry.Gap != nil:
		c.GapCount++
	}
}

func (c AuditCounts) String() string {
	return fmt.Sprintf("%d signatures, %d command entries and %d gaps", c.SignatureCount, c.CommandCount, c.GapCount)
}

// ExportedSignature adds the bytes that were signed, so that any ed25519 library can verify it.
type ExportedSignature struct {
	Signature
	SignBytes []byte `json:"sign_bytes"`
}

// SegmentCopy is one replica's copy of a segment.
type SegmentCopy struct {
	Size int64
	// ReadContent returns some of the bytes from offset on.
	ReadContent func(offset int64) ([]byte, error)

	// buffer holds the bytes from bufferOffset on, and err is that of the last read.
	buffer       []byte
	bufferOffset int64
	err          error
}

// readLine returns the batch at offset without the line break that begins it, and whether another line follows. offset
// must be below c.Size, and must not decrease between calls.
func (c *SegmentCopy) readLine(offset int64) (line []byte, isTerminated bool, err error) {
	c.buffer, c.bufferOffset = c.buffer[min(offset-c.bufferOffset, int64(len(c.buffer))):], offset
	for c.err == nil {
		endOffset := offset + int64(len(c.buffer))
		line, _, isTerminated = bytes.Cut(c.buffer[min(1, len(c.buffer)):], []byte("\n"))
		if isTerminated || endOffset >= c.Size {
			return line, isTerminated, nil
		}
		var content []byte
		if content, c.err = c.ReadContent(endOffset); c.err == nil && len(content) == 0 {
			c.err = fmt.Errorf("the segment has %d bytes, expected %d", endOffset, c.Size)
		}
		c.buffer = append(c.buffer, content...)
	}
	return nil, false, c.err
}

// SegmentDecoder turns one segment of an audit record into entries, from the start of any batch on.
type SegmentDecoder struct {
	Replica string
	// Offset follows the last complete batch. LastTime is that of its last entry, or initially the segment's start.
	Offset   int64
	LastTime time.Time
	// EndTime follows every entry of the segment.
	EndTime time.Time
}

// DecodeCopies passes the entries of each batch to handleEntry, from the first of copies that has it intact. copies
// are in descending order of size. A torn last batch is left for a later decoder: it is still being written, or lies
// in a gap.
func (d *SegmentDecoder) DecodeCopies(copies []SegmentCopy, handleEntry func(AuditEntry) error) error {
	var damage *Gap
	for {
		previousTime := d.LastTime
		entries, size, isIntact, err := d.readBatch(copies)
		if err != nil {
			return err
		}
		if size > 0 && !isIntact && damage == nil {
			damage = &Gap{previousTime, d.EndTime, GapDamage}
		}
		if damage != nil && (size == 0 || len(entries) > 0) {
			if len(entries) > 0 {
				damage.Until = entries[0].Time
			}
			entries, damage = slices.Insert(entries, 0, AuditEntry{Replica: d.Replica, Gap: damage}), nil
		}
		for _, entry := range entries {
			if err := handleEntry(entry); err != nil {
				return err
			}
		}
		if d.Offset += size; size == 0 {
			return nil
		}
	}
}

// readBatch returns the entries and the size of the batch at d.Offset. size is zero if no copy has a complete one.
func (d *SegmentDecoder) readBatch(copies []SegmentCopy) (entries []AuditEntry, size int64, isIntact bool, err error) {
	var readableSize int64
	for index := range copies {
		source := &copies[index]
		if source.Size <= d.Offset {
			break
		}
		line, isTerminated, readErr := source.readLine(d.Offset)
		if readErr != nil {
			err = cmp.Or(err, readErr)
			continue
		}
		lineSize := int64(1 + len(line))
		if entries, err := d.decodeBatch(line); err == nil {
			return entries, lineSize, true, nil
		}
		// A damaged line break joins two batches.
		if readableSize = max(readableSize, source.Size); isTerminated {
			size = min(cmp.Or(size, lineSize), lineSize)
		}
	}
	if readableSize == copies[0].Size {
		err = nil
	}
	return nil, size, false, err
}

func (d *SegmentDecoder) decodeBatch(line []byte) (entries []AuditEntry, err error) {
	if string(line) == endMarker[1:] {
		return nil, nil
	}
	header, payload, err := decodeSummary(line)
	if err != nil {
		return nil, err
	}
	records, err := decodeRecords(payload)
	if err != nil || len(records) == 0 {
		return nil, err
	}
	for _, record := range records {
		group := record.Signatures
		if group == nil {
			entries = append(entries, AuditEntry{Time: record.Time, Replica: d.Replica, Command: &record.Event})
			continue
		}
		signatures, err := group.listSignatures(records[0].Routes)
		if err != nil {
			return nil, err
		}
		signBytes := group.Message.SignBytes(group.ChainID)
		for index, signature := range signatures {
			entries = append(entries, AuditEntry{
				Time: record.Time.Add(time.Duration(group.DelayMilliseconds[index]) * time.Millisecond), Replica: d.Replica,
				Signature: &ExportedSignature{signature, signBytes},
			})
		}
	}
	if dropped := header.Overflow; len(dropped.Keys) > 0 {
		gap := Gap{dropped.FirstTime, dropped.LastTime, GapOverflow}
		entries = append(entries, AuditEntry{Replica: d.Replica, Gap: &gap})
	}
	// The header has no checksum.
	d.LastTime = records[len(records)-1].Time
	return entries, nil
}
