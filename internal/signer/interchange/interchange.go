// Package interchange reads and writes consensus keys and protection records
// in Haltsafe's own format and in those of CometBFT, tmkms and Horcrux.
// docs/reference/interchange.md specifies them.
package interchange

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Format names a signer's file formats. It is never guessed: the state files
// look alike, but number their steps differently.
type Format string

// The supported formats. Horcrux state can only be read.
const (
	FormatHaltsafe Format = "haltsafe"
	FormatCometBFT Format = "cometbft"
	FormatTmkms    Format = "tmkms"
	FormatHorcrux  Format = "horcrux"
)

var formats = []Format{FormatHaltsafe, FormatCometBFT, FormatTmkms, FormatHorcrux}

// ErrNoHistory reports files without a signed position for the key. That does
// not make the key new: a reset or recreated state file looks the same.
var ErrNoHistory = errors.New("no signing history")

// ParseFormat accepts a format's name in any letter case.
func ParseFormat(text string) (Format, error) {
	format := Format(strings.ToLower(text))
	if !slices.Contains(formats, format) {
		return "", fmt.Errorf("format is %q, expected one of %v", text, formats)
	}
	return format, nil
}

// Chain identifies the chain of a record. GenesisHash is zero if it is unknown.
type Chain struct {
	ID          string
	GenesisHash chain.Hash
}

// Record is one key's protection record. Every slot up to HighWaterMark is closed,
// except that LastIssued, the message at HighWaterMark, may be signed again.
type Record struct {
	PublicKey chain.PublicKey
	// GenesisHash is the one that the record's files name, or zero.
	GenesisHash chain.Hash
	protocol.ProtectionState
	LastIssued *protocol.SignPayload
	// Signature is that of LastIssued, if it is known.
	Signature *chain.Signature
}

// Merge returns the record that is as strict as both. At equal marks a message
// stays repeatable only if both records name it.
func (r Record) Merge(other Record) Record {
	merged := r
	switch order := other.HighWaterMark.Compare(r.HighWaterMark); {
	case order > 0:
		merged.LastIssued, merged.Signature = other.LastIssued, other.Signature
	case order < 0:
	case r.LastIssued == nil || other.LastIssued == nil || *r.LastIssued != *other.LastIssued:
		merged.LastIssued, merged.Signature = nil, nil
	case merged.Signature == nil:
		merged.Signature = other.Signature
	}
	merged.ProtectionState = r.ProtectionState.Merge(other.ProtectionState)
	return merged
}

// ReadRecord merges the records of publicKey in all files. It fails as a whole
// if any file is invalid or belongs to another chain or key.
func ReadRecord(format Format, paths []string, expected Chain, publicKey chain.PublicKey) (Record, error) {
	merged := Record{PublicKey: publicKey}
	for _, path := range paths {
		text, err := configfile.ReadText(path)
		if err != nil {
			return Record{}, err
		}
		record, err := decodeRecord(format, text, expected, publicKey)
		if err == nil && format != FormatHaltsafe {
			err = checkFileName(format, path, expected.ID)
		}
		if err != nil {
			return Record{}, fmt.Errorf("read %s as %s state: %w", path, format, err)
		}
		merged = merged.Merge(record)
		if !record.GenesisHash.IsZero() {
			merged.GenesisHash, expected.GenesisHash = record.GenesisHash, record.GenesisHash
		}
	}
	if merged.HighWaterMark.Height == 0 && merged.FencedRounds.Height == 0 {
		return Record{}, fmt.Errorf("%w for key %v in %v: a file at height 0 may have been reset", ErrNoHistory,
			publicKey, paths)
	}
	return merged, nil
}

func decodeRecord(format Format, text []byte, expected Chain, publicKey chain.PublicKey) (Record, error) {
	// Each format's decoder reports a syntax error with its line.
	if json.Valid(text) {
		if err := checkDuplicateFields(json.NewDecoder(bytes.NewReader(text))); err != nil {
			return Record{}, err
		}
	}
	switch format {
	case FormatHaltsafe:
		return decodeDocument(text, expected, publicKey)
	case FormatCometBFT:
		return decodeCometState(text, expected.ID, publicKey)
	case FormatTmkms:
		return decodeTmkmsState(text)
	case FormatHorcrux:
		return decodeHorcruxState(text, expected.ID)
	default:
		return Record{}, fmt.Errorf("unknown format %q", format)
	}
}

// WriteRecords writes records to path with mode 0600. Only FormatHaltsafe holds
// more than one. It replaces an existing file only if that lowers no mark.
func WriteRecords(format Format, path string, source Chain, records ...Record) error {
	content, err := prepareRecords(format, path, source, records)
	if err != nil {
		return err
	}
	return configfile.WriteJSON(configfile.ResolveLink(path), content, 0o600)
}

func prepareRecords(format Format, path string, source Chain, records []Record) (any, error) {
	var content any
	switch {
	case format == FormatHaltsafe:
		if err := checkDocumentKeys(path, records); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("refusing to replace %s: %w", path, err)
		}
		content = newDocument(source, records)
	case len(records) != 1:
		return nil, fmt.Errorf("a %s state file holds one key, not %d", format, len(records))
	case format == FormatCometBFT:
		content = newCometState(source.ID, records[0])
	case format == FormatTmkms:
		content = newTmkmsState(records[0])
	default:
		return nil, fmt.Errorf("format %s cannot be written: export as %s, then run `horcrux state import`",
			format, FormatCometBFT)
	}
	for _, record := range records {
		if err := checkReplacement(format, path, source, record); err != nil {
			return nil, err
		}
	}
	return content, nil
}

func checkReplacement(format Format, path string, source Chain, record Record) error {
	existing, err := ReadRecord(format, []string{path}, source, record.PublicKey)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrNoHistory) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("refusing to replace %s: %w", path, err)
	}
	written := record.HighWaterMark
	switch format {
	case FormatCometBFT:
		written = getClosedPosition(record.ProtectionState)
	case FormatTmkms:
		written = getNextPosition(getClosedPosition(record.ProtectionState))
	}
	if existing.HighWaterMark.Compare(written) > 0 {
		return fmt.Errorf("refusing to replace %s: its mark %v is above %v", path, existing.HighWaterMark, written)
	}
	return nil
}
