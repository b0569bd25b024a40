package extension

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Messages and inventories are sequences of entries. An entry is a height (8 bytes), a round (4), the length of its
// body (4) and that body, all big-endian. In a message, the body is a validator index (2), a signature and the data. In
// an inventory, it is a bitmap of validators.
const (
	entryHeaderBytes     = 16
	extensionHeaderBytes = 2 + len(chain.Signature{})
	// A message ends with the entry that reaches messageTargetBytes.
	messageTargetBytes = 64 << 10
	maxMessageEntries  = messageTargetBytes/(entryHeaderBytes+extensionHeaderBytes) + 1
	// maxSummaries allows for the previous and the current height, and for a catch-up that has decided the next one.
	maxSummaries = 3
)

type entry struct {
	height int64
	round  int32
	body   []byte
}

func appendEntry(buffer []byte, height int64, round int32, bodyParts ...[]byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(height)), uint32(round))
	body := slices.Concat(bodyParts...)
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(body))), body...)
}

func decodeEntries(encoded []byte, maxCount, maxBodyBytes int) (entries []entry, err error) {
	for len(encoded) > 0 {
		if len(entries) == maxCount || len(encoded) < entryHeaderBytes {
			return nil, fmt.Errorf("extension entry %d is truncated, or beyond the limit of %d", len(entries), maxCount)
		}
		height, round := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])
		size, remainder := int(binary.BigEndian.Uint32(encoded[12:])), encoded[entryHeaderBytes:]
		if limit := min(maxBodyBytes, len(remainder)); size > limit || round > math.MaxInt32 {
			return nil, fmt.Errorf("extension entry has round %d and %d bytes, limit is %d bytes", round, size, limit)
		}
		entries, encoded = append(entries, entry{int64(height), int32(round), remainder[:size:size]}), remainder[size:]
	}
	return entries, nil
}

// encodeMessages yields the extensions of each group in ascending index, which is descending power.
func encodeMessages(groups []chain.ExtensionGroup) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var message []byte
		for _, group := range groups {
			for index := range group.ListSigners().All() {
				extension := group.Extensions[index]
				message = appendEntry(message, group.Height, group.Round, binary.BigEndian.AppendUint16(nil, uint16(index)),
					extension.Signature[:], extension.Data)
				if len(message) >= messageTargetBytes {
					if !yield(message) {
						return
					}
					message = nil
				}
			}
		}
		if len(message) > 0 {
			yield(message)
		}
	}
}

// decodeMessage returns a group for each run of entries with one height and round. The groups do not alias message,
// whose packet may be far larger.
func decodeMessage(message []byte) (groups []chain.ExtensionGroup, err error) {
	entries, err := decodeEntries(message, maxMessageEntries, extensionHeaderBytes+chain.MaxExtensionBytes)
	for _, entry := range entries {
		if len(entry.body) < extensionHeaderBytes {
			return nil, fmt.Errorf("extension has %d bytes, expected at least %d", len(entry.body), extensionHeaderBytes)
		}
		if last := len(groups) - 1; last < 0 || groups[last].Height != entry.height || groups[last].Round != entry.round {
			groups = append(groups, chain.ExtensionGroup{
				Height: entry.height, Round: entry.round, Extensions: map[int]chain.Extension{},
			})
		}
		groups[len(groups)-1].Extensions[int(binary.BigEndian.Uint16(entry.body))] = chain.Extension{
			Signature: chain.Signature(entry.body[2:]), Data: slices.Clone(entry.body[extensionHeaderBytes:]),
		}
	}
	return groups, err
}

// summary lists the extensions that a node holds for the round of its commit.
type summary struct {
	height  int64
	round   int32
	signers chain.Bitmap
}

func (s summary) appendTo(buffer []byte) []byte {
	return appendEntry(buffer, s.height, s.round, s.signers)
}

func decodeInventory(section []byte) (summaries []summary, err error) {
	entries, err := decodeEntries(section, maxSummaries, chain.MaxValidators/8)
	for _, entry := range entries {
		summaries = append(summaries, summary{entry.height, entry.round, entry.body})
	}
	return summaries, err
}
