package registry

import (
	"encoding/json"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// FormatVersion is the version of the registry's JSON form.
	FormatVersion = 3
	// compatibleFormatVersion lacks only optional fields, so it needs no conversion.
	compatibleFormatVersion = 2
	// archivedFormatVersion has the fields of FormatVersion. Release 0.4.0 refuses it. That release ignores the fields and
	// rules that guard against a chain's reset, and a restored home has no log whose version would stop it.
	archivedFormatVersion = 4
)

// Decode reads and validates a stored registry of any version up to FormatVersion, or the result of EncodeArchived.
func Decode(text []byte) (*Registry, error) {
	var header struct{ Version int }
	if err := json.Unmarshal(text, &header); err != nil {
		return nil, fmt.Errorf("decode registry: %w", err)
	}
	decoded := &Registry{}
	var err error
	switch header.Version {
	case 1:
		decoded, err = decodeVersion1(text)
	case compatibleFormatVersion, FormatVersion:
		err = configfile.DecodeJSON(text, decoded)
	case archivedFormatVersion:
		err = configfile.DecodeJSON(text, decoded)
		decoded.Version = FormatVersion
	default:
		err = fmt.Errorf("registry has format version %d, expected 1 to %d", header.Version, archivedFormatVersion)
	}
	if err != nil {
		return nil, err
	}
	return decoded, decoded.Validate()
}

// EncodeArchived returns the form of r for a backup.
func (r *Registry) EncodeArchived() []byte {
	archived := *r
	if archived.Version == FormatVersion {
		archived.Version = archivedFormatVersion
	}
	return protocol.EncodeJSON(&archived)
}

// decodeVersion1 converts a registry that identifies keys by their public key alone.
func decodeVersion1(text []byte) (*Registry, error) {
	var stored struct {
		Registry
		Keys        map[chain.PublicKey]Key `json:"keys"`
		Attachments map[string]struct {
			Attachment
			Key chain.PublicKey `json:"key"`
		} `json:"attachments"`
	}
	if err := json.Unmarshal(text, &stored); err != nil {
		return nil, fmt.Errorf("decode registry of version 1: %w", err)
	}
	converted := stored.NewChange()
	converted.Credentials = stored.Credentials
	for _, key := range stored.Keys {
		converted.Keys[key.ID()] = key
	}
	for id, entry := range stored.Attachments {
		entry.Attachment.Key = stored.Keys[entry.Key].ID()
		converted.Attachments[id] = entry.Attachment
	}
	return converted, nil
}
