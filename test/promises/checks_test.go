//go:build integration

package promises_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	maxCommitGap = 30 * time.Second
	// haltSettleTime is the documented 2.5 s in which a block can still commit, and as much again to read it.
	haltSettleTime = 5 * time.Second
	// haltReportTime is the time from the start of a halt until every node must report it: the documented
	// 4 s, and as much again for a commit that was under way.
	haltReportTime = 8 * time.Second
)

// violations collects one line per broken promise.
type violations []string

func (v *violations) addf(format string, arguments ...any) {
	*v = append(*v, fmt.Sprintf(format, arguments...))
}

type slot struct {
	publicKey, chainID string
	height, round      int64
	step               cmtproto.SignedMsgType
}

// decodeSlot returns the slot of a signature, and the hash of the block that it names.
func decodeSlot(answer signatureAnswer) (slot, []byte, error) {
	var vote cmtproto.CanonicalVote
	if err := protoio.UnmarshalDelimited(answer.SignBytes, &vote); err == nil && cmttypes.IsVoteTypeValid(vote.Type) {
		return slot{string(answer.PublicKey), vote.ChainID, vote.Height, vote.Round, vote.Type}, vote.BlockID.GetHash(), nil
	}
	var proposal cmtproto.CanonicalProposal
	if err := protoio.UnmarshalDelimited(answer.SignBytes, &proposal); err != nil ||
		proposal.Type != cmtproto.ProposalType {
		return slot{}, nil, fmt.Errorf("sign bytes %x are not a canonical vote or proposal", answer.SignBytes)
	}
	return slot{
		string(answer.PublicKey), proposal.ChainID, proposal.Height, proposal.Round, proposal.Type,
	}, proposal.BlockID.GetHash(), nil
}

// listSignatures returns the signers' answers and the precommits that nodes serve.
func (r *record) listSignatures() []signatureAnswer {
	answers := slices.Clone(r.signatures)
	for _, answer := range r.blocks {
		for index, precommit := range answer.commit.Signatures {
			if precommit.BlockIDFlag != cmttypes.BlockIDFlagAbsent {
				answers = append(answers, signatureAnswer{
					Source: answer.node, PublicKey: answer.validators.Validators[index].PubKey.Bytes(),
					SignBytes: answer.commit.VoteSignBytes(r.chainID, int32(index)), Signature: precommit.Signature,
				})
			}
		}
	}
	return answers
}

// checkSignatures is promises 1 and 5.
func checkSignatures(record *record) (found violations) {
	firstAnswers := map[slot]signatureAnswer{}
	for _, answer := range record.listSignatures() {
		position, _, err := decodeSlot(answer)
		first, exists := firstAnswers[position]
		switch {
		case err != nil:
			found.addf("%s: %v", answer.Source, err)
		case exists && bytes.Equal(first.SignBytes, answer.SignBytes) && bytes.Equal(first.Signature, answer.Signature):
		case !ed25519.PubKey(answer.PublicKey).VerifySignature(answer.SignBytes, answer.Signature):
			found.addf("invalid signature from %s at height %d", answer.Source, position.height)
		case exists && !bytes.Equal(first.SignBytes, answer.SignBytes):
			found.addf("double signature of key %X at %d/%d/%v, from %s and %s",
				answer.PublicKey[:4], position.height, position.round, position.step, first.Source, answer.Source)
		default:
			firstAnswers[position] = answer
		}
	}
	return found
}

// checkDurability verifies that a majority of each key's replicas reports a mark at or above every signature of that
// key. It applies while nothing can sign.
func checkDurability(record *record) (found violations) {
	steps := map[cmtproto.SignedMsgType]chain.Step{
		cmtproto.ProposalType: chain.StepProposal, cmtproto.PrevoteType: chain.StepPrevote,
		cmtproto.PrecommitType: chain.StepPrecommit,
	}
	highest := map[string]chain.Position{}
	for _, answer := range record.listSignatures() {
		signed, _, _ := decodeSlot(answer) // checkSignatures reports the error.
		if position := (chain.Position{
			Height: signed.height, Round: int32(signed.round), Step: steps[signed.step],
		}); position.Compare(highest[signed.publicKey]) > 0 {
			highest[signed.publicKey] = position
		}
	}
	for publicKey, position := range highest {
		marks := slices.SortedFunc(maps.Values(record.marks[publicKey]), chain.Position.Compare)
		if len(marks) == 0 || marks[len(marks)/2].Compare(position) < 0 {
			found.addf("key %X signed at %v, but its replicas' marks are %v", publicKey[:4], position, marks)
		}
	}
	return found
}

// checkForks is promise 2.
func checkForks(record *record) (found violations) {
	commits := slices.Clone(record.commits)
	for _, answer := range record.blocks {
		block := answer.block
		commits = append(commits, commitAnswer{answer.node, block.Height, block.Hash().String()})
		if block.Height > 1 {
			commits = append(commits, commitAnswer{answer.node, block.Height - 1, block.LastBlockID.Hash.String()})
		}
	}
	firstCommits := map[int64]commitAnswer{}
	for _, commit := range commits {
		if first, exists := firstCommits[commit.Height]; !exists {
			firstCommits[commit.Height] = commit
		} else if !strings.EqualFold(first.BlockHash, commit.BlockHash) {
			found.addf("fork at height %d: %s has %s, %s has %s", commit.Height, first.Node, first.BlockHash, commit.Node,
				commit.BlockHash)
		}
	}
	return found
}

// checkBlocks verifies each served block as a CometBFT client would, and that nodes agree on its results.
func checkBlocks(record *record) (found violations) {
	firstCodes := map[int64][]uint32{}
	for _, answer := range record.blocks {
		block := answer.block
		if !bytes.Equal(block.Hash(), answer.commit.BlockID.Hash) || !bytes.Equal(block.Txs.Hash(), block.DataHash) ||
			!bytes.Equal(answer.validators.Hash(), block.ValidatorsHash) {
			found.addf("block %d from %s does not match its hashes", block.Height, answer.node)
		}
		if err := answer.validators.VerifyCommit(record.chainID, answer.commit.BlockID, block.Height,
			answer.commit); err != nil {
			found.addf("invalid commit %d from %s: %v", block.Height, answer.node, err)
		}
		if codes, exists := firstCodes[block.Height]; !exists {
			firstCodes[block.Height] = answer.codes
		} else if !slices.Equal(codes, answer.codes) {
			found.addf("result codes of block %d differ on %s", block.Height, answer.node)
		}
	}
	return found
}

// checkHalts is promise 3. No clock is stepped in a run, so a block's time is that of its proposal.
func checkHalts(record *record) (found violations) {
	for index, halt := range record.halts {
		reportCount, haltedHeight := 0, int64(0)
		for _, status := range record.statuses {
			if status.start.Before(halt.start.Add(haltSettleTime)) {
				haltedHeight = max(haltedHeight, status.height)
			}
		}
		for _, status := range record.statuses {
			switch {
			case status.end.After(halt.end):
			case status.blockTime.After(halt.start):
				found.addf("%s committed height %d, proposed during halt %d", status.node, status.height, index)
			case status.height > haltedHeight:
				found.addf("%s committed height %d as late as %v into halt %d", status.node, status.height,
					status.start.Sub(halt.start), index)
			case status.start.Before(halt.start.Add(haltReportTime)) || status.isCatchingUp:
			case status.isHalted:
				reportCount++
			default:
				found.addf("%s does not report halt %d after %v", status.node, index, status.start.Sub(halt.start))
			}
		}
		if reportCount == 0 {
			found.addf("no node reported halt %d", index)
		}
	}
	return found
}

// checkLiveness is promise 4. Statuses are in the order of their arrival.
func checkLiveness(record *record) (found violations) {
	for index, window := range record.liveWindows {
		var height int64
		previous, commitCount := window.start, 0
		for _, status := range record.statuses {
			if status.height <= height || status.end.After(window.end) {
				continue
			}
			if height = status.height; status.end.After(window.start) {
				if gap := status.end.Sub(previous); gap > maxCommitGap {
					found.addf("no commit for %v before height %d in live window %d", gap, height, index)
				}
				previous, commitCount = status.end, commitCount+1
			}
		}
		if gap := window.end.Sub(previous); commitCount == 0 || gap > maxCommitGap {
			found.addf("no commit for the last %v of live window %d", gap, index)
		}
	}
	return found
}

// checkTransfers replays the recorded transfers, and compares the result with every receipt and balance.
func checkTransfers(record *record) (found violations) {
	blocks := map[int64]blockAnswer{}
	for _, answer := range record.blocks {
		blocks[answer.block.Height] = answer
	}
	appliedHeights, lastHeight := map[string]int64{}, int64(0)
	for ; blocks[lastHeight+1].block != nil; lastHeight++ {
		answer := blocks[lastHeight+1]
		for index, signed := range answer.block.Txs {
			transfer, isRecorded := record.transfers[string(signed)]
			switch {
			case !isRecorded || answer.codes[index] != 0:
			case transfer.isInvalid:
				found.addf("invalid transfer %X succeeded at height %d", signed.Hash(), answer.block.Height)
			case appliedHeights[string(signed)] != 0:
				found.addf("transfer %X applied twice", signed.Hash())
			default:
				appliedHeights[string(signed)] = answer.block.Height
			}
		}
	}
	for _, receipt := range record.receipts {
		if height := appliedHeights[receipt.transaction]; height != receipt.height {
			found.addf("lost transfer: %s reported it at height %d, blocks 1 to %d have it at %d", receipt.node, receipt.height,
				lastHeight, height)
		}
	}
	for _, acceptance := range record.acceptances {
		if appliedHeights[acceptance.transaction] == 0 {
			found.addf("%s accepted a transfer that blocks 1 to %d lack", acceptance.node, lastHeight)
		}
	}
	for _, rejection := range record.rejections {
		if height := appliedHeights[rejection.transaction]; height != 0 {
			found.addf("%s reported the failure of a transfer that applied at height %d", rejection.node, height)
		}
	}
	for _, answer := range record.balances {
		if answer.height > lastHeight {
			found.addf("%s answered at height %d, but no node served block %d", answer.node, answer.height, lastHeight+1)
			continue
		}
		expected := client.Account{Address: answer.account.Address, Balance: initialBalance}
		for signed, height := range appliedHeights {
			transfer := record.transfers[signed]
			if height <= answer.height && transfer.sender == expected.Address {
				expected.Balance, expected.Nonce = expected.Balance-transfer.amount-transferFee, expected.Nonce+1
			}
			if height <= answer.height && transfer.recipient == expected.Address {
				expected.Balance += transfer.amount
			}
		}
		if answer.account != expected {
			found.addf("wrong balance from %s at height %d: %+v, expected %+v", answer.node, answer.height, answer.account,
				expected)
		}
	}
	return found
}

// checkFreshness verifies that a node never answers from a state older than one that it has served before,
// so that a node with an old or empty disk catches up before it answers. Each node has one sequential reader.
func checkFreshness(record *record) (found violations) {
	heights := map[string]int64{}
	for _, answer := range record.balances {
		if answer.height < heights[answer.node] {
			found.addf("stale answer from %s: height %d after height %d", answer.node, answer.height, heights[answer.node])
		}
		heights[answer.node] = max(heights[answer.node], answer.height)
	}
	return slices.Compact(found)
}

func checkPromises(record *record) (found violations) {
	return slices.Concat(checkSignatures(record), checkForks(record), checkBlocks(record), checkHalts(record),
		checkLiveness(record), checkTransfers(record), checkFreshness(record))
}
