// Package search indexes the events of blocks and transactions in Pebble, and answers CometBFT's queries.
//
// A term is an attribute with its value, an attribute alone, or the empty attribute that every item has. For each term
// and height, one key lists the postings: the events that have the term. A query intersects such lists in the order of
// heights, so it sorts nothing, and reads only the results of the requested page.
// See journal/decisions/event-search.md.
//
//	'c'                  the HeightSet of indexed heights
//	'h' height           the block's fingerprint, its number of transactions and its terms, for its removal
//	'r' height index     an abci.TxResult
//	't' term height      postings: transaction index, event index and, for an attribute alone, the value
//
// One batch adds or removes a height and updates 'c', so the database never has a part of a height.
package search

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/platform/indexdb"
)

// FormatVersion belongs in the identity of the database, so that a change of the format rebuilds it.
const FormatVersion = 2

// Kind is what a query searches.
type Kind byte

const (
	Transactions Kind = iota
	Blocks
)

const termSize = 20

var coverageKey = []byte{'c'}

type term [termSize]byte

// hashTerm takes an attribute, and optionally its value.
func hashTerm(kind Kind, parts ...string) term {
	buffer := append(make([]byte, 0, 256), byte(kind))
	for _, part := range parts {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(part))), part...)
	}
	digest := sha256.Sum256(buffer)
	return term(digest[:termSize])
}

func (t term) appendKey(buffer []byte, height int64) []byte {
	return appendHeight(append(append(buffer, 't'), t[:]...), height)
}

func encodeHeightKey(height int64) []byte { return appendHeight([]byte{'h'}, height) }

func encodeResultKey(height int64, index uint32) []byte {
	return binary.BigEndian.AppendUint32(appendHeight([]byte{'r'}, height), index)
}

// Fingerprint identifies a block together with the outcome of its execution.
type Fingerprint [sha256.Size]byte

// Block is what the index stores of one height.
type Block struct {
	Height      int64
	Fingerprint Fingerprint
	Events      []abci.Event
	// Transactions is ordered by Index, and may omit some.
	Transactions []abci.TxResult
	// IndexesAllAttributes disregards the Index flags of attributes.
	IndexesAllAttributes bool
}

// postingLists collects the postings of one block.
type postingLists map[term][]byte

func (l postingLists) addPosting(key term, transactionIndex uint32, eventIndex int, value string) {
	list := binary.AppendUvarint(binary.AppendUvarint(l[key], uint64(transactionIndex)), uint64(eventIndex))
	l[key] = append(binary.AppendUvarint(list, uint64(len(value))), value...)
}

func (l postingLists) addItem(kind Kind, transactionIndex uint32, events []abci.Event, indexesAll bool) {
	l.addPosting(hashTerm(kind, ""), transactionIndex, 0, "")
	for eventIndex, event := range events {
		for _, attribute := range event.Attributes {
			if event.Type != "" && attribute.Key != "" && (attribute.Index || indexesAll) {
				name := event.Type + "." + attribute.Key
				l.addPosting(hashTerm(kind, name), transactionIndex, eventIndex, attribute.Value)
				l.addPosting(hashTerm(kind, name, attribute.Value), transactionIndex, eventIndex, "")
			}
		}
	}
}

// LoadHeights returns the indexed heights.
func LoadHeights(reader pebble.Reader) (HeightSet, error) {
	encoded, err := indexdb.Get(reader, coverageKey)
	return decodeHeightSet(encoded), err
}

// AddBlock indexes a height that is not indexed. Only one goroutine may add and remove blocks.
func AddBlock(database *pebble.DB, block *Block) error {
	heights, err := LoadHeights(database)
	if err != nil {
		return err
	}
	if heights.Contains(block.Height) {
		return fmt.Errorf("height %d is already indexed", block.Height)
	}
	batch := database.NewBatch()
	defer batch.Close()
	lists, transactionCount := postingLists{}, uint32(0)
	lists.addItem(Blocks, 0, block.Events, block.IndexesAllAttributes)
	for _, result := range block.Transactions {
		lists.addItem(Transactions, result.Index, result.Result.Events, block.IndexesAllAttributes)
		encoded, marshalErr := result.Marshal()
		err = errors.Join(err, marshalErr, batch.Set(encodeResultKey(block.Height, result.Index), encoded, nil))
		transactionCount = result.Index + 1
	}
	summary := binary.BigEndian.AppendUint32(slices.Clone(block.Fingerprint[:]), transactionCount)
	var key []byte
	for current, list := range lists {
		summary, key = append(summary, current[:]...), current.appendKey(key[:0], block.Height)
		err = errors.Join(err, batch.Set(key, list, nil))
	}
	if err = errors.Join(err, batch.Set(encodeHeightKey(block.Height), summary, nil)); err != nil {
		return err
	}
	return commitBatch(batch, heights.Add(block.Height))
}

// RemoveBlock removes an indexed height.
func RemoveBlock(database *pebble.DB, height int64) error {
	heights, heightsErr := LoadHeights(database)
	summary, err := loadSummary(database, height)
	if err = errors.Join(err, heightsErr); err != nil {
		return err
	}
	batch := database.NewBatch()
	defer batch.Close()
	summary = summary[len(Fingerprint{}):]
	for index := range binary.BigEndian.Uint32(summary) {
		err = errors.Join(err, batch.Delete(encodeResultKey(height, index), nil))
	}
	for current := range slices.Chunk(summary[4:], termSize) {
		err = errors.Join(err, batch.Delete(term(current).appendKey(nil, height), nil))
	}
	if err = errors.Join(err, batch.Delete(encodeHeightKey(height), nil)); err != nil {
		return err
	}
	return commitBatch(batch, heights.Subtract(Range{height, height}))
}

// LoadFingerprint returns the fingerprint of an indexed height.
func LoadFingerprint(reader pebble.Reader, height int64) (Fingerprint, error) {
	summary, err := loadSummary(reader, height)
	if err != nil {
		return Fingerprint{}, err
	}
	return Fingerprint(summary), nil
}

func loadSummary(reader pebble.Reader, height int64) ([]byte, error) {
	summary, err := indexdb.Get(reader, encodeHeightKey(height))
	if err == nil && summary == nil {
		err = fmt.Errorf("%w: it lacks height %d", indexdb.ErrObsolete, height)
	}
	return summary, err
}

func commitBatch(batch *pebble.Batch, heights HeightSet) error {
	if err := batch.Set(coverageKey, heights.encode(), nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// LoadTransaction returns the transaction that Search has found in reader, with its result.
func LoadTransaction(reader pebble.Reader, match Match) (*abci.TxResult, error) {
	encoded, closer, err := reader.Get(encodeResultKey(match.Height, match.Index))
	if err != nil {
		return nil, fmt.Errorf("read transaction %d of height %d from the index: %w", match.Index, match.Height, err)
	}
	defer closer.Close()
	result := &abci.TxResult{}
	return result, result.Unmarshal(encoded)
}
