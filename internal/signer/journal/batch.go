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
}

// encodeBatch takes records in the order of their times.
func encodeBatch(records []record, compressor *gzip.Writer) ([]byte, error) {
	header := summary{FirstTime: records[0].Time, LastTime: records[len(records)-1].Time}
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

// searchBatch returns nothing for a line that is torn or damaged.
func searchBatch(line []byte, query Query) []Entry {
	encodedHeader, payload, _ := bytes.Cut(line, []byte("\t"))
	var header summary
	if json.Unmarshal(encodedHeader, &header) != nil {
		return nil
	}
	hasKind := func(kind Kind) bool { return slices.Contains(header.Kinds, kind) }
	if !query.overlaps(header.FirstTime, header.LastTime, header.FirstHeight, header.LastHeight) ||
		len(query.Kinds) > 0 && !slices.ContainsFunc(query.Kinds, hasKind) {
		return nil
	}
	reader, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(payload)))
	if err != nil {
		return nil
	}
	content, err := io.ReadAll(reader)
	var records []record
	if err != nil || json.Unmarshal(content, &records) != nil {
		return nil
	}
	return query.selectEntries(records)
}
