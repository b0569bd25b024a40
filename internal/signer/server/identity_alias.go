package server

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	identityAliasFile = "config/identity.json"
	// Releases up to this log version ran without a platform UUID that they could not read.
	lastLogVersionWithoutUUID = 2
)

// identityAlias keeps an upgraded replica from counting as moved under the claims that list Identity. Its next claim
// lists Fingerprint. A clone has another Fingerprint, and loses Identity.
type identityAlias struct {
	// Identity omits the platform UUID.
	Identity chain.Hash `json:"identity"`
	// Fingerprint includes it. It is zero until the UUID is known.
	Fingerprint chain.Hash `json:"fingerprint,omitzero"`
}

// resolveIdentity returns the identities of the replica in homePath, whose log holds records. Identity may be zero.
func resolveIdentity(
	homePath, listen string, records [][]byte, readUUID func() (string, error),
) (identityAlias, error) {
	dataDirectory, aliasPath := filepath.Join(homePath, home.DataDirectory), filepath.Join(homePath, identityAliasFile)
	platformUUID, uuidErr := readUUID()
	fingerprint, fingerprintErr := computeIdentity(dataDirectory, listen, platformUUID)
	former, formerErr := computeIdentity(dataDirectory, listen, "")
	var stored identityAlias
	readErr := configfile.ReadJSON(aliasPath, &stored)
	if errors.Is(readErr, fs.ErrNotExist) {
		readErr = nil
	}
	if err := errors.Join(fingerprintErr, formerErr, readErr); err != nil {
		return identityAlias{}, err
	}
	alias, unbound := identityAlias{former, fingerprint}, identityAlias{Identity: former}
	identities, isUpgrade := listIdentitiesBeforeUpgrade(records)
	switch {
	case uuidErr != nil && isUpgrade && stored == identityAlias{}:
		return identityAlias{}, errors.Join(uuidErr, configfile.WriteJSON(aliasPath, unbound, 0o600))
	case uuidErr != nil:
		return identityAlias{}, uuidErr
	case former == fingerprint:
	case stored == alias:
		return alias, nil
	case isUpgrade && stored.Fingerprint.IsZero() && !identities[fingerprint] && (stored == unbound || identities[former]):
		return alias, configfile.WriteJSON(aliasPath, alias, 0o600)
	}
	return identityAlias{Fingerprint: fingerprint}, nil
}

// listIdentitiesBeforeUpgrade returns the identities in the log, if a release without the UUID check ran on it last.
func listIdentitiesBeforeUpgrade(records [][]byte) (identities map[chain.Hash]bool, isUpgrade bool) {
	identities = map[chain.Hash]bool{}
	for _, record := range records {
		batch, err := protocol.DecodeLogBatch(record)
		if err != nil || batch.Version > lastLogVersionWithoutUUID {
			break // The replay reports the error.
		}
		isUpgrade = isUpgrade || batch.StartCount > 0
		for _, key := range batch.Keys {
			for _, machine := range key.GetMachines() {
				var identity chain.Hash
				copy(identity[:], machine)
				identities[identity] = true
			}
		}
	}
	return identities, isUpgrade
}
