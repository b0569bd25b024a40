package catchup

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
)

// newSignerAnchor reports false unless root is of this chain.
func (s *Syncer) newSignerAnchor(root *proof.TrustRoot) (trustAnchor, bool) {
	state := s.config.Executor.State()
	if root == nil || root.GenesisHash != state.GenesisHash {
		return trustAnchor{}, false
	}
	set, err := root.NewValidatorSet()
	period := state.Params.GetEvidencePeriod()
	return trustAnchor{root.Height - 1, time.Unix(0, root.Expiry).Add(-period), []*chain.ValidatorSet{set}, period},
		err == nil
}

// obtainSignerAnchor returns what the key's signer trusts, if the node may lack the validators of InitChain.
func (s *Syncer) obtainSignerAnchor() (trustAnchor, bool) {
	if s.config.PollTrustRoot == nil || s.hasBuiltInApplication() || !s.config.Executor.State().IsGenesis() {
		return trustAnchor{}, false
	}
	root, _ := s.config.PollTrustRoot()
	return s.newSignerAnchor(root)
}

// mayReplaceValidators reports whether this may be a launch at which InitChain replaces the validators of the genesis
// file. A signer knows that from its pin, and a key whose signer cannot sign is of no use to a launch yet.
func (s *Syncer) mayReplaceValidators() bool {
	if s.config.PollTrustRoot == nil || !s.config.ExpectsPeers {
		return true
	}
	root, isConnected := s.config.PollTrustRoot()
	if root == nil {
		return isConnected
	}
	anchor, isValid := s.newSignerAnchor(root)
	return isValid && anchor.height == s.config.Executor.GetGenesisHeight() &&
		anchor.sets[0].Hash() != s.config.GenesisValidatorsHash
}
