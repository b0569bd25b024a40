package admin

import (
	"context"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// KeyImport is a key that another signer has held.
type KeyImport struct {
	KeySpec
	PrivateKey keystore.PrivateKey
	// Record is nil if the key's history is unknown.
	Record *interchange.Record
	// WasNeverReset states lease.NeverResetCondition, which a key without a Record needs if it is new to the cluster.
	WasNeverReset bool
	// MayChainWait is set by an export: an attached node's chain may need the key's next vote at the height of Record.
	MayChainWait bool
	// source is the registry that the key was read from, or nil if the operator has supplied it.
	source *registry.Registry
	// export and transfer are the source's last record and lease of a stock key that migrates.
	export   *registry.Export
	transfer *lease.Transfer
	// isNewExport means that this command has created export, so no earlier attempt can have delivered it.
	isNewExport bool
	// hasNoOtherSigner is MigrateOptions.HasNoOtherSigner.
	hasNoOtherSigner bool
}

// unsentError means that an import has failed before it sent any record to a replica.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// ImportKeys adds keys to a running cluster. It can be repeated, and never lowers a mark.
func (a *Admin) ImportKeys(ctx context.Context, imports []KeyImport) ([]registry.Key, error) {
	return a.importKeys(ctx, imports, false)
}

// importKeys with awaitsHistory keeps stock keys retired until their history arrives. Their previous
// signer is still running, so they must not claim a lease.
func (a *Admin) importKeys(ctx context.Context, imports []KeyImport, awaitsHistory bool) ([]registry.Key, error) {
	// A passphrase prompt must not hold the lock.
	if _, err := a.home.GetKeyStore(); err != nil {
		return nil, err
	}
	ctx, unlock, err := a.lockCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := a.waitForMajority(ctx); err != nil {
		return nil, unsentError{fmt.Errorf("an import needs running replicas: %w", err)}
	}
	keys, next, err := planImport(a.GetRegistry(), imports)
	if err != nil {
		return nil, unsentError{err}
	}
	arrivals := listStockArrivals(keys, imports)
	if err := a.planStockArrivals(ctx, next, arrivals, awaitsHistory); err != nil {
		return nil, unsentError{err}
	}
	if err := a.publishChange(ctx, next); err != nil {
		return nil, unsentError{err}
	}
	if err := a.receiveStockKeys(ctx, arrivals, awaitsHistory); err != nil || len(arrivals) == len(keys) {
		return keys, err
	}
	members := a.sendCommands(ctx, nil, noKeys).listMembers()
	var commands []protocol.Command
	var activated []registry.Key
	for index, key := range keys {
		if key.Stock {
			continue
		}
		initialize := &protocol.Initialize{Members: make([]chain.ClaimMember, len(members))}
		if !key.Activated {
			initialize.Members = members
		}
		if record := imports[index].Record; record != nil {
			initialize.History, initialize.LastIssued = &record.ProtectionState, record.LastIssued
			activated = append(activated, key)
		}
		commands = append(commands, protocol.Command{Key: key.ID(), Initialize: initialize})
	}
	if err := a.sendCommands(ctx, commands, noKeys).checkMajority(); err != nil {
		return nil, err
	}
	return keys, a.editKeys(ctx, activated, activateKey)
}

// planImport returns the registry entry of each import, and a change with those that are new.
func planImport(current *registry.Registry, imports []KeyImport) ([]registry.Key, *change, error) {
	owners := map[string]protocol.KeyID{}
	for _, key := range current.ListKeys() {
		owners[key.Name] = key.ID()
	}
	keys, next := make([]registry.Key, len(imports)), &change{Registry: current.NewChange()}
	for index, imported := range imports {
		key := imported.newKey(imported.PrivateKey.GetPublicKey())
		existing, found := current.Keys[key.ID()]
		switch owner, taken := owners[key.Name]; {
		case !key.Stock && !imported.PrivateKey.HasSeed():
			return nil, nil, fmt.Errorf("key %q was combined from shards, and can sign only with --stock", key.Name)
		case key.Stock && imported.Record != nil && !imported.Record.GenesisHash.IsZero():
			return nil, nil, fmt.Errorf("the record of key %q names genesis hash %v of a Haltsafe chain, which --stock "+
				"would ignore", key.Name, imported.Record.GenesisHash)
		case key.Stock && found && !existing.Stock && !current.TrustRoots[key.ChainID].GenesisHash.IsZero():
			return nil, nil, fmt.Errorf("key %q may have signed for the Haltsafe chain %q, whose genesis --stock would ignore",
				key.Name, key.ChainID)
		case !key.Stock && existing.Stock && existing.Removed && (existing.Export != nil || wasAttached(current, existing)):
			// Its logs keep the retirement, and a replica that has missed the removal would keep the key's kind.
			return nil, nil, fmt.Errorf("cluster %q has had key %q for the CometBFT chain %q: add --stock or, for a "+
				"Haltsafe chain that continues it, import the key into another cluster",
				current.Cluster.Name, key.Name, key.ChainID)
		case taken && owner != key.ID():
			return nil, nil, fmt.Errorf("cluster %q already has another key called %q", current.Cluster.Name, key.Name)
		case !found && imported.Record == nil && imported.source == nil && !imported.WasNeverReset:
			return nil, nil, fmt.Errorf("nothing shows which heights key %q has signed under chain ID %q, so nothing was "+
				"changed: import it with its last state file, or add --never-reset to state %s; a false statement allows "+
				"double signatures, so join such a chain with a new key", key.Name, key.ChainID, lease.NeverResetCondition)
		case !found || existing.Removed:
			if err := checkStockKeyAllowed(current.Cluster, key); err != nil {
				return nil, nil, err
			}
			key.Export = existing.Export
			next.setKey(current, key)
		case existing.Name != key.Name || existing.ToProtocol() != key.ToProtocol():
			return nil, nil, fmt.Errorf(
				"cluster %q already has this key as %q, for chain %q with stock=%t",
				current.Cluster.Name,
				existing.Name,
				existing.ChainID,
				existing.Stock,
			)
		default:
			key = existing
		}
		if err := checkImportedMark(current, imported); err != nil {
			return nil, nil, err
		}
		if record := imported.Record; record != nil && !key.Stock {
			// The hash alone verifies nothing, but it excludes a later pin of another genesis.
			if err := next.adoptTrustRoot(current, key, proof.TrustRoot{GenesisHash: record.GenesisHash}); err != nil {
				return nil, nil, err
			}
		}
		keys[index] = key
		owners[key.Name] = key.ID()
		next.seeds = append(next.seeds, imported.PrivateKey.GetSecret())
	}
	return keys, next, nil
}

// readKeys decrypts keys from the admin home, without their records.
func (a *Admin) readKeys(keys []registry.Key) ([]KeyImport, error) {
	imports := make([]KeyImport, len(keys))
	a.home.PreloadPrivateKeys(keys)
	for index, key := range keys {
		privateKey, err := a.home.GetPrivateKey(key.PublicKey)
		if err != nil {
			return nil, err
		}
		imports[index] = KeyImport{KeySpec: KeySpec{key.Name, key.ChainID, key.Stock}, PrivateKey: privateKey}
		imports[index].source = a.GetRegistry()
	}
	return imports, nil
}
