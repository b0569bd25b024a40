package catchup

import (
	"context"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// fetchedBlock is a block whose bytes and header match the ID in its commit.
type fetchedBlock struct {
	peer        p2p.ID
	block       *chain.Block
	encoded     []byte
	commit      *chain.VoteGroup
	resultCodes []uint32
	// transactionHashes is computed while earlier blocks execute.
	transactionHashes []chain.Hash
	// isVerified is set once commit is known to be valid.
	isVerified bool
	// signersHash is that of a validator set which has signed commit, or zero.
	signersHash chain.Hash
}

func (b *fetchedBlock) verifyCommit(chainID string, validators *chain.ValidatorSet) error {
	commit := validators.TrimToQuorum(b.commit)
	if err := validators.VerifyCommit(chainID, b.block.Header.Height, commit); err != nil {
		return err
	}
	b.commit = commit
	b.isVerified = true
	return nil
}

// fetchBlock leaves each peer that fails suspended, removed or known to lack the block.
func (s *Syncer) fetchBlock(ctx context.Context, filter peerFilter, height int64) (*fetchedBlock, error) {
	return s.fetchBlockWithVerifier(ctx, filter, height, s.newHeadVerifier(ctx, height))
}

// fetchBlockWithVerifier calls verify only for a dense block.
func (s *Syncer) fetchBlockWithVerifier(
	ctx context.Context, filter peerFilter, height int64, verify commitVerifier,
) (*fetchedBlock, error) {
	answer, err := s.requestBlock(ctx, filter, height, func(p2p.ID) bool { return false })
	if err != nil {
		return nil, err
	}
	return s.acceptBlock(answer, height, verify)
}

func (s *Syncer) requestBlock(
	ctx context.Context, filter peerFilter, height int64, acceptsHint func(p2p.ID) bool,
) (*reply, error) {
	answer, err := s.client.fetchWithRequests(ctx, filter, func(peer p2p.ID) *catchuppb.Request {
		return &catchuppb.Request{Kind: catchuppb.Request_BLOCK, Height: height, AcceptsHint: acceptsHint(peer)}
	})
	if err != nil {
		s.config.Logger.Debug("block request failed", "height", height, "error", err)
	}
	return answer, err
}

// acceptBlock decodes answer, and rejects its peer if the block does not match its commit.
func (s *Syncer) acceptBlock(answer *reply, height int64, verify commitVerifier) (*fetchedBlock, error) {
	var fetched *fetchedBlock
	err := checkEncodedBlock(answer.Response, height, verify)
	if err == nil {
		fetched, err = decodeCommittedBlock(answer.Response, height)
	}
	if err != nil {
		if !errors.Is(err, errUnverifiable) {
			s.rejectPeer(answer.peer, err)
		}
		return nil, err
	}
	fetched.peer = answer.peer
	fetched.transactionHashes = chain.HashEachTransaction(fetched.block.Transactions)
	return fetched, nil
}

// checkEncodedBlock compares the parts hash, which covers every byte. Other encodings of the block could not be passed
// on as its parts.
func checkEncodedBlock(response *catchuppb.Response, height int64, verify commitVerifier) error {
	commit, err := chain.VoteGroupFromProto(response.Commit)
	if err != nil {
		return err
	}
	if size := len(response.Block); size == 0 || size > chain.MaxBlockBytesLimit {
		return fmt.Errorf("block has %d bytes, expected 1 to %d", size, chain.MaxBlockBytesLimit)
	}
	if !parts.MatchesID(commit.Block, response.Block) {
		return fmt.Errorf("block %d does not match the parts hash %v", height, commit.Block.PartsHash)
	}
	if isDenseBlock(response.Block) {
		return verify(commit)
	}
	return nil
}

// decodeCommittedBlock checks that the response's commit names its header. It verifies no signature.
func decodeCommittedBlock(response *catchuppb.Response, height int64) (*fetchedBlock, error) {
	if len(response.Block) > chain.MaxBlockBytesLimit {
		return nil, fmt.Errorf("block has %d bytes, limit is %d", len(response.Block), chain.MaxBlockBytesLimit)
	}
	block, blockErr := chain.DecodeBlock(response.Block)
	commit, commitErr := chain.VoteGroupFromProto(response.Commit)
	if err := errors.Join(blockErr, commitErr); err != nil {
		return nil, err
	}
	if block.Header.Height != height || block.Hash() != commit.Block.Hash {
		return nil, fmt.Errorf("block has height %d and hash %v, expected %d and %v", block.Header.Height, block.Hash(),
			height, commit.Block.Hash)
	}
	return &fetchedBlock{block: block, encoded: response.Block, commit: commit, resultCodes: response.ResultCodes}, nil
}
