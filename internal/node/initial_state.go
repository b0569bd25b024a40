package node

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/catchup"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Validators that InitChain supplies are the chain's root of trust, and an application that has a state or restores a
// snapshot never repeats them. They are kept beside the genesis file, so that data/ stays disposable.
func getInitialStatePath(home string) string { return filepath.Join(home, "config", "initial_state") }

// encodeInitialState returns a chainpb.State followed by its SHA-256.
func encodeInitialState(state *chain.State) []byte {
	encoded := chain.MustMarshal(state.ToProto())
	checksum := sha256.Sum256(encoded)
	return append(encoded, checksum[:]...)
}

func (n *node) loadInitialState(genesisHash chain.Hash) (*chain.State, error) {
	content, err := os.ReadFile(getInitialStatePath(n.home))
	if err != nil {
		return nil, err
	}
	encoded, wire := content[:max(0, len(content)-sha256.Size)], &chainpb.State{}
	if checksum := sha256.Sum256(encoded); !bytes.HasSuffix(content, checksum[:]) {
		return nil, errors.New("checksum mismatch")
	}
	if err := wire.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	state, err := chain.StateFromProto(wire)
	if err == nil && state.GenesisHash != genesisHash {
		err = errors.New("it belongs to another genesis file")
	}
	return state, err
}

// restoreInitialState starts the store from the kept state, if there is one, unless the store knows better.
func (n *node) restoreInitialState(genesisHash chain.Hash) error {
	assumed, err := n.genesis.NewState()
	if head := n.store.Head().State; err != nil ||
		head != nil && (!head.IsGenesis() || head.Validators.Hash() != assumed.Validators.Hash()) {
		return err
	}
	state, err := n.loadInitialState(genesisHash)
	if err == nil {
		return n.store.Reset(store.Checkpoint{State: state})
	}
	if !errors.Is(err, fs.ErrNotExist) {
		n.env.Logger.Warn("ignoring the initial state; copy it from another node",
			"path", getInitialStatePath(n.home), "error", err)
	}
	return nil
}

// configureInitialTrust gives catch-up every source of the first validators.
func (n *node) configureInitialTrust(config *catchup.Config) error {
	assumed, err := n.genesis.NewState()
	if err != nil {
		return err
	}
	if len(n.listKeys()) > 0 {
		config.PollTrustRoot = n.signer.PollTrustRoot
	}
	config.GenesisValidatorsHash = assumed.Validators.Hash()
	config.GenesisState, err = n.obtainInitialState()
	return err
}

// obtainInitialState returns the state with the validators of block 1 as far as the node knows them, and keeps it if
// they are not those of the genesis file.
func (n *node) obtainInitialState() (*chain.State, error) {
	assumed, err := n.genesis.NewState()
	if err != nil || n.config.ProxyApp == "" {
		return assumed, err
	}
	kept, keptErr := n.loadInitialState(n.executor.State().GenesisHash)
	if keptErr != nil {
		kept = assumed
	}
	stored, storedErr := n.store.LoadState(assumed.Height)
	isSupplied := storedErr == nil && stored.Validators.Hash() != assumed.Validators.Hash()
	if !isSupplied || stored.Validators.Hash() == kept.Validators.Hash() {
		return kept, nil
	}
	err = configfile.WriteFile(getInitialStatePath(n.home), encodeInitialState(stored), 0o644)
	// A signer's trust root can take the place of the file.
	if err != nil && len(n.listKeys()) == 0 {
		n.initialStateProblem = fmt.Sprintf("cannot keep the validators of InitChain, which a loss of data/ would "+
			"need (%v); copy that file from another node", err)
	}
	return stored, nil
}

func removeInitialState(home string) error {
	// A read-only file system refuses even the removal of a missing file.
	if _, err := os.Stat(getInitialStatePath(home)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(getInitialStatePath(home))
}
