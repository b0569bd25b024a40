package home

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// checkHasNoReset refuses a replica's backup that has an unconfirmed pin. An admin home signs nothing, and a recovery
// makes the same check for each key.
func (b Backup) checkHasNoReset() error {
	credential, credentialErr := pki.ParseCredential(b[CredentialFile])
	contents, registryErr := registry.Decode(b[RegistryFile])
	// A home with a damaged registry cannot start, and may hold the last copy of a key.
	isReadable, isAdmin := registryErr == nil, credentialErr == nil && credential.Subject.Role == pki.RoleAdmin
	if !isReadable || isAdmin {
		return nil
	}
	if chainIDs := slices.Sorted(maps.Keys(contents.FindUnconfirmedPins())); len(chainIDs) > 0 {
		return fmt.Errorf("an earlier release may have changed the genesis of chain %q, and this backup can lack the marks "+
			"of the former one, so nothing was restored\n"+
			"run `haltsafe signer restore` with --registry FILE, the present %s of the admin home that made the latest pin\n"+
			"an earlier copy of that file allows double signatures: if only backups are left, rotate to a new key\n"+
			"while a majority runs, `haltsafe signer replace` needs no backup", chainIDs[0], RegistryFile)
	}
	return nil
}

// mergeRegistry adds all entries of the file at registryPath. Its marks alone would not cover a key that was removed
// before the latest pin.
func (b Backup) mergeRegistry(registryPath string) error {
	archived, err := registry.Decode(b[RegistryFile])
	if err != nil {
		return fmt.Errorf("%s in the backup: %w", RegistryFile, err)
	}
	text, err := configfile.ReadText(registryPath)
	if err != nil {
		return err
	}
	current, err := registry.Decode(text)
	if err != nil {
		return fmt.Errorf("%s: %w", registryPath, err)
	}
	if current.Cluster.ID != archived.Cluster.ID {
		return fmt.Errorf("%s has cluster ID %v, expected %v", registryPath, current.Cluster.ID, archived.Cluster.ID)
	}
	for chainID, root := range archived.TrustRoots {
		if revision := current.TrustRoots[chainID].Revision; revision < root.Revision {
			return fmt.Errorf("%s is older than the backup: its pin of chain %q has revision %d, expected at least %d",
				registryPath, chainID, revision, root.Revision)
		}
	}
	merged, _ := archived.Merge(current)
	b[RegistryFile] = merged.EncodeArchived()
	return cmp.Or(archived.Cluster.CheckSameRoles(current.Cluster), merged.Validate())
}
