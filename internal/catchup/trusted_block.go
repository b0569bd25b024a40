package catchup

import (
	"context"
	"fmt"
	"os"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

func (s *Syncer) isBelowTrustedBlock() bool { return s.getHeight() < s.config.Trusted.Height }

// GetTrustProblem returns an empty string unless the node's blocks may be those of a false chain.
func (s *Syncer) GetTrustProblem() string {
	if !s.isBelowTrustedBlock() {
		return ""
	}
	return fmt.Sprintf("node is catching up to catchup.trusted_height %d, and cannot trust its blocks before",
		s.config.Trusted.Height)
}

// obtainTrustedProof returns the state before the trusted block.
func (s *Syncer) obtainTrustedProof(ctx context.Context, peer p2p.ID) (*stateProof, error) {
	if proof, err := s.loadTrustedProof(); err == nil {
		return proof, nil
	}
	height := s.config.Trusted.Height
	proof, err := s.fetchStateProof(ctx, peer, height-1)
	if err != nil {
		return nil, fmt.Errorf("fetch the block of trusted_height %d (if peers have pruned it, name a recent one): %w",
			height, err)
	}
	if err := s.config.Trusted.CheckBlock(height, proof.nextCommit.Block.Hash); err != nil {
		return nil, err
	}
	s.writeTrustedProof(proof.response)
	return proof, nil
}

func (s *Syncer) loadTrustedProof() (*stateProof, error) {
	encoded, err := os.ReadFile(s.config.TrustedProofPath)
	if err != nil {
		return nil, err
	}
	response, height := &catchuppb.Response{}, s.config.Trusted.Height
	if err := response.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	proof, err := decodeStateProof(response, s.config.Executor.State(), height-1)
	if err != nil {
		return nil, err
	}
	return proof, s.config.Trusted.CheckBlock(height, proof.nextCommit.Block.Hash)
}

// saveTrustedProof keeps the proof of a node that reaches the trusted block without a snapshot.
func (s *Syncer) saveTrustedProof(ctx context.Context) error {
	if _, err := s.loadTrustedProof(); err == nil || s.config.Trusted.Height == 0 {
		return nil
	}
	for s.isBelowTrustedBlock() {
		if err := sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
	if response, err := s.server.loadStateProof(s.config.Trusted.Height - 1); err == nil {
		s.writeTrustedProof(response)
	}
	return nil
}

func (s *Syncer) writeTrustedProof(response *catchuppb.Response) {
	if path := s.config.TrustedProofPath; path != "" {
		if err := configfile.WriteFile(path, chain.MustMarshal(response), 0o644); err != nil {
			s.config.Logger.Warn("cannot keep the trusted block for a later sync", "error", err)
		}
	}
}

// verifyAncestor accepts ancestor if the validators of trusted have signed it, or else if the block hashes lead down
// to it. No earlier set counts, since its stake may be withdrawn.
func (s *Syncer) verifyAncestor(ctx context.Context, peer p2p.ID, trusted, ancestor *stateProof) error {
	if newTrustAnchor(trusted.state).checkTrust(ancestor.toLink(), s.config.Now()) == nil {
		return nil
	}
	expectedHash := trusted.nextCommit.Block.Hash
	for height := trusted.state.Height; height >= ancestor.state.Height; height-- {
		proof := ancestor
		if height > ancestor.state.Height {
			var err error
			if proof, err = s.fetchStateProof(ctx, peer, height); err != nil {
				return err
			}
		}
		if hash := proof.nextCommit.Block.Hash; hash != expectedHash {
			return fmt.Errorf("peer's block %v of height %d does not lead to trusted_hash", hash, height+1)
		}
		expectedHash = proof.state.LastBlockID.Hash
	}
	return nil
}
