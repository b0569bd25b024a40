package store

import (
	"encoding/json"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

const (
	launchSignaturesName          = "launch-signatures"
	launchSignaturesFormatVersion = 1
)

// LaunchSignatures has the highest signature of each of the node's keys at the chain's first height.
type LaunchSignatures map[chain.PublicKey]chain.SignedMessage

// SaveLaunchSignatures durably replaces the stored signatures.
func (s *Store) SaveLaunchSignatures(signatures LaunchSignatures) error {
	body, err := json.Marshal(signatures)
	if err != nil {
		return err
	}
	return s.runWrite("save "+launchSignaturesName, func() error {
		return s.directory.writeFileDurably(launchSignaturesName,
			encodeRecord(launchSignaturesFormatVersion, &storepb.Record{}, body))
	})
}

// LoadLaunchSignatures returns an empty map if the file is missing or damaged.
func (s *Store) LoadLaunchSignatures() (LaunchSignatures, error) {
	signatures := LaunchSignatures{}
	return signatures, s.loadOptionalJSON(launchSignaturesName, launchSignaturesFormatVersion, &signatures)
}
