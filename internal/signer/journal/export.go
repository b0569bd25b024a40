package journal

import (
	"bytes"
	"fmt"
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

// SegmentDecoder turns the bytes of one segment of an audit record into entries, from the start of any batch on.
type SegmentDecoder struct {
	Replica string
	// Offset follows the last complete batch, and LastTime is that of its last entry.
	Offset   int64
	LastTime time.Time
	// pending holds the bytes from Offset on.
	pending []byte
}

// GetReadOffset returns the offset of the next byte that the decoder needs.
func (d *SegmentDecoder) GetReadOffset() int64 { return d.Offset + int64(len(d.pending)) }

// AddContent passes the entries of each batch that content completes to handleEntry. isLast means that no more is
// available. A torn last batch is left for a later decoder: it is still being written, or lies in a gap.
func (d *SegmentDecoder) AddContent(content []byte, isLast bool, handleEntry func(AuditEntry) error) error {
	for d.pending = append(d.pending, content...); len(d.pending) > 0; {
		// Each batch begins with a line break.
		line, _, isTerminated := bytes.Cut(d.pending[1:], []byte("\n"))
		if !isTerminated && !isLast {
			return nil
		}
		entries, err := d.decodeBatch(line)
		if err != nil && !isTerminated {
			return nil
		}
		if err != nil {
			entries = []AuditEntry{{Replica: d.Replica, Gap: &Gap{Since: d.LastTime, Cause: GapDamage}}}
		}
		for _, entry := range entries {
			if err := handleEntry(entry); err != nil {
				return err
			}
		}
		d.Offset, d.pending = d.Offset+int64(1+len(line)), d.pending[1+len(line):]
	}
	return nil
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
	if err != nil {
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
	d.LastTime = header.LastTime
	return entries, nil
}
