package store

import (
	"encoding/json"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

const (
	extensionsName          = "extensions"
	extensionsFormatVersion = 1
)

// Extensions is what a node knows of the vote extensions of its last commit. The next proposal needs them.
type Extensions struct {
	// Accepted holds those that the application has verified, and Rejected lists those that it has refused.
	Accepted chain.ExtensionGroup
	Rejected chain.Bitmap
	// OwnData is the application's own extension, if HasOwnData is set. The node's keys may not have signed it yet.
	OwnData    []byte
	HasOwnData bool
}

// SaveExtensions durably replaces the stored extensions.
func (s *Store) SaveExtensions(extensions *Extensions) error {
	body, err := json.Marshal(extensions)
	if err != nil {
		return err
	}
	return s.runWrite("save "+extensionsName, func() error {
		return s.directory.writeFileDurably(extensionsName, encodeRecord(extensionsFormatVersion, &storepb.Record{}, body))
	})
}

// LoadExtensions returns an empty value if the file is missing or damaged, since peers have the extensions too.
func (s *Store) LoadExtensions() (*Extensions, error) {
	extensions := &Extensions{}
	return extensions, s.loadOptionalJSON(extensionsName, extensionsFormatVersion, extensions)
}
