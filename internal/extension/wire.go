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
// body (4) and that body, all big-endian. In a message, the body is a count (1), that many validator indexes (2) with a
// signature each, and their common data: all keys of a node sign the same. In an inventory, it is a bitmap of
// validators.
const (
	entryHeaderBytes = 16
	signerBytes      = 2 + len(chain.Signature{})
	// maxEntrySigners bounds the hashing that the data of one entry causes.
	maxEntrySigners = 64
	maxBodyBytes    = 1 + maxEntrySigners*signerBytes + chain.MaxExtensionBytes
	// A message ends with the entry that reaches messageTargetBytes.
	messageTargetBytes = 64 << 10
	maxMessageEntries  = messageTargetBytes/(entryHeaderBytes+signerBytes) + 1
	maxMessageBytes    = messageTargetBytes + entryHeaderBytes + maxBodyBytes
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

func decodeEntries(encoded []byte, maxCount, maxSize int) (entries []entry, err error) {
	for len(encoded) > 0 {
		if len(entries) == maxCount || len(encoded) < entryHeaderBytes {
			return nil, fmt.Errorf("extension entry %d is truncated, or beyond the limit of %d", len(entries), maxCount)
		}
		height, round := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])
		size, remainder := int(binary.BigEndian.Uint32(encoded[12:])), encoded[entryHeaderBytes:]
		if limit := min(maxSize, len(remainder)); size > limit || round > math.MaxInt32 {
			return nil, fmt.Errorf("extension entry has round %d and %d bytes, limit is %d bytes", round, size, limit)
		}
		entries, encoded = append(entries, entry{int64(height), int32(round), remainder[:size:size]}), remainder[size:]
	}
	return entries, nil
}

// groupByData returns lists of up to maxEntrySigners validator indexes whose extensions have equal data.
func groupByData(group chain.ExtensionGroup) (lists [][]int) {
	openLists := map[string]int{}
	for index := range group.ListSigners().All() {
		data := group.Extensions[index].Data
		if open, found := openLists[string(data)]; found && len(lists[open]) < maxEntrySigners {
			lists[open] = append(lists[open], index)
		} else {
			openLists[string(data)], lists = len(lists), append(lists, []int{index})
		}
	}
	return lists
}

// encodeMessages yields the data of each group by its lowest index, which is descending power.
func encodeMessages(groups []chain.ExtensionGroup) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var message []byte
		for _, group := range groups {
			for _, indexes := range groupByData(group) {
				signers := []byte{byte(len(indexes))}
				for _, index := range indexes {
					signature := group.Extensions[index].Signature
					signers = append(binary.BigEndian.AppendUint16(signers, uint16(index)), signature[:]...)
				}
				message = appendEntry(message, group.Height, group.Round, signers, group.Extensions[indexes[0]].Data)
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
	if len(message) > maxMessageBytes {
		return nil, fmt.Errorf("extensions have %d bytes, limit is %d", len(message), maxMessageBytes)
	}
	entries, err := decodeEntries(message, maxMessageEntries, maxBodyBytes)
	for _, entry := range entries {
		signers, data, err := splitBody(entry.body)
		if err != nil {
			return nil, err
		}
		if last := len(groups) - 1; last < 0 || groups[last].Height != entry.height || groups[last].Round != entry.round {
			groups = append(groups, chain.ExtensionGroup{
				Height: entry.height, Round: entry.round, Extensions: map[int]chain.Extension{},
			})
		}
		for signer := range slices.Chunk(signers, signerBytes) {
			groups[len(groups)-1].Extensions[int(binary.BigEndian.Uint16(signer))] = chain.Extension{
				Signature: chain.Signature(signer[2:]), Data: data,
			}
		}
	}
	return groups, err
}

// splitBody returns a copy of the data.
func splitBody(body []byte) (signers, data []byte, err error) {
	if len(body) == 0 || body[0] == 0 || body[0] > maxEntrySigners || len(body) < 1+int(body[0])*signerBytes {
		return nil, nil, fmt.Errorf("extension entry %.1x of %d bytes is truncated, or lacks 1 to %d signers", body,
			len(body), maxEntrySigners)
	}
	end := 1 + int(body[0])*signerBytes
	if len(body)-end > chain.MaxExtensionBytes {
		return nil, nil, fmt.Errorf("extension has %d bytes, limit is %d", len(body)-end, chain.MaxExtensionBytes)
	}
	return body[1:end], slices.Clone(body[end:]), nil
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
