package execution

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// Limits of one block. A claim takes under 1 KiB, so 1,000 validators can all claim in the same block.
const (
	MaxBlockClaims   = 1024
	MaxBlockEvidence = 64
)

const (
	// maxHeaderSize bounds an encoded header apart from its application hash.
	maxHeaderSize = 1024
	// itemOverhead bounds the tag and length that precede a claim or evidence.
	itemOverhead = 5
	// A transaction's tag and length take shortOverhead at most, and one more byte for each longTransactionBytes.
	shortOverhead        = 3
	longTransactionBytes = 16 << 10
	// The request leaves one in addedCountDivisor of a block's transactions for the application to add.
	addedCountDivisor = 100
)

// BuildRequest is the proposer's input to a block.
type BuildRequest struct {
	Height   int64
	Now      time.Time
	Proposer chain.Address
	// LastCommit holds verified precommits of Height-1.
	LastCommit *chain.VoteGroup
	// Extensions, if set, are the vote extensions of LastCommit's round that PrepareProposal gets.
	Extensions   *chain.ExtensionGroup
	Transactions [][]byte
	// TransactionHashes holds the hashes of any prefix of Transactions. Further ones are ignored.
	TransactionHashes []chain.Hash
}

// BuildBlock returns a valid block. Claims take their space first, so that no load can delay them,
// then evidence, then the transactions that PrepareProposal returns.
func (e *Executor) BuildBlock(ctx context.Context, request BuildRequest) (*chain.Block, error) {
	if err := e.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state, err := e.getStateBefore(request.Height)
	if err != nil {
		return nil, err
	}
	if err := checkLastCommit(state, request.LastCommit); err != nil {
		return nil, fmt.Errorf("build block %d: %w", request.Height, err)
	}
	block := &chain.Block{LastCommit: request.LastCommit}
	freeBytes := int(state.Params.MaxBlockBytes) -
		maxHeaderSize - len(state.AppHash) - request.LastCommit.ToProto().SizeVT()
	block.Claims = takeFitting(e.pool.listValidClaims(state), &freeBytes, getClaimSize)
	block.Evidence = takeFitting(limitEvidence(state, e.pool.listValidEvidence(state)), &freeBytes, getEvidenceSize)

	blockTime := time.Unix(0, max(request.Now.UnixNano(), state.LastBlockID.Time+1)).UTC()
	nextValidatorsHash := state.NextValidators.Hash()
	// The limit holds whether or not the application counts each transaction's framing.
	maxCount := state.Params.GetMaxTransactionCount()
	maxBytes := max(0, freeBytes-shortOverhead*maxCount-freeBytes/longTransactionBytes)
	maxBytes = min(maxBytes, int(state.Params.GetMaxPayloadBytes()))
	offered := request.Transactions[:min(len(request.Transactions), maxCount-maxCount/addedCountDivisor)]
	offered = takeFitting(offered, new(maxBytes), getPayloadSize)
	response, err := e.config.Application.PrepareProposal(ctx, &abci.RequestPrepareProposal{
		MaxTxBytes: int64(maxBytes), Txs: slices.Clone(offered), Height: request.Height, Time: blockTime,
		LocalLastCommit:    newExtendedCommitInfo(state, block.LastCommit, request.Extensions),
		Misbehavior:        newMisbehavior(block),
		NextValidatorsHash: nextValidatorsHash[:], ProposerAddress: request.Proposer[:],
	})
	if err != nil {
		return nil, fmt.Errorf("PrepareProposal at height %d: %w", request.Height, err)
	}
	block.Transactions = limitPayload(state, response.Txs[:min(len(response.Txs), maxCount)])
	block.Transactions = takeFitting(block.Transactions, &freeBytes, getTransactionSize)
	if len(block.Transactions) < len(response.Txs) {
		e.config.Logger.Warn("PrepareProposal exceeded a limit, so its last transactions are left out",
			"height", request.Height, "max_tx_bytes", maxBytes, "max_count", maxCount, "returned", len(response.Txs),
			"included", len(block.Transactions))
	}
	hashes := request.hashTransactions(block.Transactions)
	virtual.Charge(virtual.MerkleLeaf, len(hashes))
	block.Header = NewHeader(state, block, chain.ComputeDataHash(hashes), blockTime, request.Proposer[:])
	e.inspections.findOrAddInspection(block, func() ([]chain.Hash, error) { return hashes, nil })
	return block, nil
}

// hashTransactions computes only the hashes of the transactions that PrepareProposal has added or moved.
func (r *BuildRequest) hashTransactions(transactions [][]byte) []chain.Hash {
	hashes, hashedCount := make([]chain.Hash, len(transactions)), 0
	for index, transaction := range transactions {
		if index < min(len(r.Transactions), len(r.TransactionHashes)) && bytes.Equal(transaction, r.Transactions[index]) {
			hashes[index] = r.TransactionHashes[index]
		} else {
			hashes[index] = sha256.Sum256(transaction)
			hashedCount++
		}
	}
	virtual.Charge(virtual.HashedTransaction, hashedCount)
	return hashes
}

func getTransactionSize(transaction []byte) int { return 1 + protowire.SizeBytes(len(transaction)) }

func getPayloadSize(transaction []byte) int { return len(transaction) }

func getClaimSize(claim *chain.Claim) int { return claim.ToProto().SizeVT() + itemOverhead }

func getEvidenceSize(evidence *chain.Evidence) int { return len(evidence.Bytes()) + itemOverhead }

// limitEvidence returns the longest prefix of list within the parameter evidence.max_bytes.
func limitEvidence(state *chain.State, list []*chain.Evidence) []*chain.Evidence {
	return takeFitting(list, new(int(state.Params.ToComet().Evidence.MaxBytes)), getEvidenceSize)
}

// limitPayload returns the longest prefix of transactions within the parameter block.max_bytes.
func limitPayload(state *chain.State, transactions [][]byte) [][]byte {
	return takeFitting(transactions, new(int(state.Params.GetMaxPayloadBytes())), getPayloadSize)
}

// takeFitting returns the longest prefix of items that fits in freeBytes, and subtracts its size.
func takeFitting[Item any](items []Item, freeBytes *int, getSize func(Item) int) []Item {
	for index, item := range items {
		size := getSize(item)
		if size > *freeBytes {
			return items[:index]
		}
		*freeBytes -= size
	}
	return items
}
