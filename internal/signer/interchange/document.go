package interchange

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const documentVersion = 1

// integer is written as a string, as in EIP-3076, and read from either form.
type integer struct{ json.Number }

func newInteger[Value int32 | int64 | uint32](value Value) integer {
	return integer{json.Number(strconv.FormatInt(int64(value), 10))}
}

func (i integer) MarshalJSON() ([]byte, error) { return json.Marshal(i.String()) }

func (i *integer) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &i.Number) }

// document is the file of FormatHaltsafe. schema.json describes it.
type document struct {
	Metadata documentMetadata `json:"metadata"`
	Data     []documentKey    `json:"data"`
}

type documentMetadata struct {
	Version     integer    `json:"interchange_format_version"`
	ChainID     string     `json:"chain_id"`
	GenesisHash chain.Hash `json:"genesis_hash,omitzero"`
}

type documentKey struct {
	PublicKey      chain.PublicKey       `json:"public_key"`
	SignedMessages []documentMessage     `json:"signed_messages"`
	Lock           *documentLock         `json:"lock,omitempty"`
	FencedRounds   *documentFencedRounds `json:"burn,omitempty"`
}

type documentRound struct {
	Height integer `json:"height"`
	Round  integer `json:"round"`
}

// documentMessage without SignBytes is a floor: it closes its slot too.
type documentMessage struct {
	documentRound
	Step      string `json:"step"`
	SignBytes []byte `json:"sign_bytes,omitempty"`
	Signature []byte `json:"signature,omitempty"`
	// ExtensionHash is ignored. Earlier releases wrote it.
	ExtensionHash chain.Hash `json:"extension_hash,omitzero"`
}

type documentLock struct {
	documentRound
	BlockHash chain.Hash `json:"block_hash"`
	PartsHash chain.Hash `json:"parts_hash"`
	PartCount integer    `json:"part_count"`
	TimeNs    integer    `json:"time_ns"`
}

type documentFencedRounds struct {
	documentRound
	LockUnknown bool `json:"lock_unknown"`
}

func (r documentRound) parsePosition(step chain.Step) (chain.Position, error) {
	return roundFields{r.Height.Number, r.Round.Number}.parsePosition(step)
}

func newDocumentRound(height int64, round int32) documentRound {
	return documentRound{newInteger(height), newInteger(round)}
}

func newDocument(source Chain, records []Record) document {
	created := document{
		documentMetadata{newInteger(int32(documentVersion)), source.ID, source.GenesisHash},
		[]documentKey{},
	}
	for _, record := range records {
		entry := documentKey{PublicKey: record.PublicKey, SignedMessages: []documentMessage{}}
		if record.HighWaterMark.Height > 0 {
			entry.SignedMessages = append(entry.SignedMessages, newDocumentMessage(source.ID, record))
		}
		if lock := record.Lock; lock.Height > 0 {
			entry.Lock = &documentLock{
				newDocumentRound(lock.Height, lock.Round),
				lock.Block.Hash,
				lock.Block.PartsHash,
				newInteger(lock.Block.PartCount),
				newInteger(lock.Block.Time),
			}
		}
		if burn := record.FencedRounds; burn.Height > 0 {
			entry.FencedRounds = &documentFencedRounds{newDocumentRound(burn.Height, burn.Round), burn.LockUnknown}
		}
		created.Data = append(created.Data, entry)
	}
	return created
}

func newDocumentMessage(chainID string, record Record) documentMessage {
	message := documentMessage{
		documentRound: newDocumentRound(record.HighWaterMark.Height, record.HighWaterMark.Round),
		Step:          record.HighWaterMark.Step.String(),
	}
	if last := record.LastIssued; last != nil && last.Position == record.HighWaterMark && last.Step != chain.StepSkip {
		message.SignBytes = last.SignBytes(chainID)
		if record.Signature != nil {
			message.Signature = record.Signature[:]
		}
	}
	return message
}

// decodeDocument validates every key's entry, and merges those of publicKey.
func decodeDocument(text []byte, expected Chain, publicKey chain.PublicKey) (Record, error) {
	// The version is checked first: a later one may have fields that this one refuses.
	var versioned struct {
		Metadata struct {
			Version json.Number `json:"interchange_format_version"`
		} `json:"metadata"`
	}
	if json.Unmarshal(text, &versioned) == nil && versioned.Metadata.Version.String() != strconv.Itoa(documentVersion) {
		return Record{}, fmt.Errorf("metadata.interchange_format_version is %.40q, expected \"%d\"",
			versioned.Metadata.Version, documentVersion)
	}
	var decoded document
	if err := configfile.DecodeJSON(text, &decoded); err != nil {
		return Record{}, err
	}
	switch metadata := decoded.Metadata; {
	case metadata.ChainID != expected.ID:
		return Record{}, fmt.Errorf("metadata.chain_id is %.80q, expected %q", metadata.ChainID, expected.ID)
	case !metadata.GenesisHash.IsZero() && !expected.GenesisHash.IsZero() && metadata.GenesisHash != expected.GenesisHash:
		return Record{}, fmt.Errorf("metadata.genesis_hash is %v, expected %v", metadata.GenesisHash, expected.GenesisHash)
	}
	merged := Record{GenesisHash: decoded.Metadata.GenesisHash}
	for index, entry := range decoded.Data {
		record, err := entry.toRecord(expected.ID)
		if err != nil {
			return Record{}, fmt.Errorf("data[%d]: %w", index, err)
		}
		if entry.PublicKey == publicKey {
			merged = merged.Merge(record)
		}
	}
	return merged, nil
}

func (k documentKey) toRecord(chainID string) (merged Record, err error) {
	if k.PublicKey == (chain.PublicKey{}) || k.SignedMessages == nil {
		return merged, errors.New(`field "public_key" or "signed_messages" is missing`)
	}
	for index, message := range k.SignedMessages {
		record, err := message.toRecord(chainID, k.PublicKey)
		if err != nil {
			return merged, fmt.Errorf("signed_messages[%d]: %w", index, err)
		}
		merged = merged.Merge(record)
	}
	var history protocol.ProtectionState
	if k.Lock != nil {
		if history, err = k.Lock.toHistory(); err != nil {
			return merged, fmt.Errorf("lock: %w", err)
		}
	}
	if k.FencedRounds != nil {
		position, err := k.FencedRounds.parsePosition(chain.StepNone)
		if err != nil {
			return merged, fmt.Errorf("burn: %w", err)
		}
		history.FencedRounds = protocol.FencedRounds{
			Height:      position.Height,
			Round:       position.Round,
			LockUnknown: k.FencedRounds.LockUnknown,
		}
	}
	merged.ProtectionState = merged.ProtectionState.Merge(history)
	return merged, nil
}

func (m documentMessage) toRecord(chainID string, publicKey chain.PublicKey) (Record, error) {
	step := chain.StepNone
	for step <= chain.StepSkip && !strings.EqualFold(step.String(), m.Step) {
		step++
	}
	if step > chain.StepSkip {
		return Record{}, fmt.Errorf("step is %.40q, expected none, proposal, prevote, precommit or skip", m.Step)
	}
	position, err := m.parsePosition(step)
	if err != nil {
		return Record{}, err
	}
	return newSignedRecord(position, m.SignBytes, m.Signature, chainID, publicKey)
}

func (l documentLock) toHistory() (protocol.ProtectionState, error) {
	position, positionErr := l.parsePosition(chain.StepPrecommit)
	partCount, countErr := parseInteger("part_count", l.PartCount.Number, math.MaxUint32)
	timeNs, timeErr := parseInteger("time_ns", l.TimeNs.Number, math.MaxInt64)
	block := chain.BlockID{Hash: l.BlockHash, PartsHash: l.PartsHash, PartCount: uint32(partCount), Time: timeNs}
	err := errors.Join(positionErr, countErr, timeErr, block.Validate())
	if block.IsNil() {
		err = errors.Join(err, errors.New(`field "block_hash" is missing or zero`))
	}
	return protocol.ProtectionState{Lock: protocol.Lock{Height: position.Height, Round: position.Round, Block: block}}, err
}

// checkDocumentKeys fails if path exists and lists a key that is not in records.
func checkDocumentKeys(path string, records []Record) error {
	var existing document
	if err := configfile.ReadJSON(path, &existing); err != nil {
		return err
	}
	for _, entry := range existing.Data {
		if !slices.ContainsFunc(records, func(record Record) bool { return record.PublicKey == entry.PublicKey }) {
			return fmt.Errorf("it holds the record of key %v", entry.PublicKey)
		}
	}
	return nil
}
