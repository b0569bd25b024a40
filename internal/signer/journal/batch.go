package journal

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"
)

// A batch is one line of a segment: the JSON of its summary, a tab, and the gzipped JSON of its records in base64.
// A query decompresses only the batches whose summary can match.
type summary struct {
	FirstTime   time.Time `json:"first_time"`
	LastTime    time.Time `json:"last_time"`
	FirstHeight int64     `json:"first_height"`
	LastHeight  int64     `json:"last_height"`
	Kinds       []Kind    `json:"kinds"`
	Overflow    overflow  `json:"overflow,omitzero"`
}

// overflow describes the entries that exceeded maxPendingKeyEntryCount.
type overflow struct {
	FirstTime time.Time `json:"first_time"`
	LastTime  time.Time `json:"last_time"`
	Keys      []string  `json:"keys"`
}

// encodeBatch takes records in the order of their times.
func encodeBatch(records []record, dropped overflow, compressor *gzip.Writer) ([]byte, error) {
	header := summary{FirstTime: records[0].Time, LastTime: records[len(records)-1].Time, Overflow: dropped}
	for _, record := range records {
		if record.FirstHeight > 0 {
			header.FirstHeight = min(cmp.Or(header.FirstHeight, record.FirstHeight), record.FirstHeight)
			header.LastHeight = max(header.LastHeight, record.LastHeight)
		}
		if !slices.Contains(header.Kinds, record.Kind) {
			header.Kinds = append(header.Kinds, record.Kind)
		}
	}
	var compressed bytes.Buffer
	compressor.Reset(&compressed)
	encodedHeader, err := json.Marshal(header)
	err = errors.Join(err, json.NewEncoder(compressor).Encode(records), compressor.Close())
	// The line break comes first, so that it ends a torn predecessor.
	return base64.StdEncoding.AppendEncode(
		slices.Concat([]byte("\n"), encodedHeader, []byte("\t")),
		compressed.Bytes(),
	), err
}

func decodeSummary(line []byte) (header summary, payload []byte, err error) {
	encodedHeader, payload, _ := bytes.Cut(line, []byte("\t"))
	err = json.Unmarshal(encodedHeader, &header)
	return header, payload, err
}

func (s summary) canMatch(query Query) bool {
	hasKind := func(kind Kind) bool { return slices.Contains(s.Kinds, kind) }
	return query.overlaps(s.FirstTime, s.LastTime, s.FirstHeight, s.LastHeight) &&
		(len(query.Kinds) == 0 || slices.ContainsFunc(query.Kinds, hasKind))
}

func decodeRecords(payload []byte) (records []record, err error) {
	reader, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(payload)))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(reader)
	if err == nil {
		err = json.Unmarshal(content, &records)
	}
	return records, err
}
