package simulator

import (
	"encoding/binary"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const chainID = "simulation"

var genesisTime = time.Unix(1_800_000_000, 0).UTC()

// block stands for a block without transactions.
type block struct {
	id         chain.BlockID
	height     int64
	claims     []*chain.Claim
	lastCommit *chain.VoteGroup
	isValid    bool
	// summary has the header that replicas verify.
	summary *chain.Block
}

// ledger is the chain as an outside observer knows it. A node reads from it only what it has
// decided or has been sent, so that all nodes share one copy of each state.
type ledger struct {
	// states[h] is the state after blocks[h]. blocks[0] is nil.
	states []*chain.State
	blocks []*block
	built  map[chain.BlockID]*block
	// submittedClaims has every claim that any node has submitted, for replays.
	submittedClaims []*chain.Claim
}

func (l *ledger) getHeight() int64 { return int64(len(l.states) - 1) }

func (l *ledger) getLatestState() *chain.State { return l.states[l.getHeight()] }

func (w *world) createGenesis() {
	genesis := chain.NewGenesis(chainID, genesisTime)
	if genesis.RulesVersion = w.plan.rules; w.lacksWindows {
		genesis.RulesVersion = min(genesis.RulesVersion, chain.RulesV4)
	}
	for index, power := range w.plan.epochs[0].powers {
		if power > 0 {
			genesis.Validators = append(genesis.Validators, chain.GenesisValidator{
				PublicKey: w.validators[index].publicKey, Power: power,
			})
		}
	}
	state, err := genesis.NewState()
	w.requireNoError("create genesis", err)
	w.ledger = ledger{states: []*chain.State{state}, blocks: []*block{nil}, built: map[chain.BlockID]*block{}}
}

// buildBlock returns a new block after state, with those candidate claims that the chain admits.
func (w *world) buildBlock(
	state *chain.State, lastCommit *chain.VoteGroup, candidates []*chain.Claim, clock time.Time,
) *block {
	built := &block{height: state.Height + 1, lastCommit: lastCommit, isValid: true}
	for _, claim := range candidates {
		isDuplicate := slices.ContainsFunc(built.claims, func(other *chain.Claim) bool {
			return other.Validator == claim.Validator
		})
		if !isDuplicate && state.CheckClaim(claim) == nil {
			built.claims = append(built.claims, claim)
		}
	}
	blockTime := time.Unix(0, max(clock.UnixNano(), state.LastBlockID.Time+1)).UTC()
	content := binary.BigEndian.AppendUint64(nil, uint64(len(w.ledger.built)))
	built.summary, built.id = prooftest.NewBlock(state, lastCommit, built.claims, blockTime, content)
	w.ledger.built[built.id] = built
	return built
}

// appendBlock extends the ledger by the first decision of a height.
func (w *world) appendBlock(decided *block) {
	previous := w.ledger.getLatestState()
	response := &abci.ResponseFinalizeBlock{}
	for index, epoch := range w.plan.epochs {
		if index == 0 || epoch.updateHeight != decided.height {
			continue
		}
		w.count(counterValidatorSetChanges)
		for validatorIndex, power := range epoch.powers {
			if power != w.plan.epochs[index-1].powers[validatorIndex] {
				response.ValidatorUpdates = append(response.ValidatorUpdates,
					abci.Ed25519ValidatorUpdate(w.validators[validatorIndex].publicKey[:], power))
			}
		}
	}
	state, err := previous.Advance(decided.summary, decided.id, response, chain.Hash{})
	w.requireNoError("apply block", err)
	w.ledger.states = append(w.ledger.states, state)
	w.ledger.blocks = append(w.ledger.blocks, decided)
	for _, claim := range decided.claims {
		w.count(counterClaims)
		w.tracef("ledger", "height %d has claim %d of %s", decided.height, claim.Sequence,
			w.validatorsByKey[claim.Validator].name)
	}
}

// newView returns the view of a node that has just applied the block of commit.
func (l *ledger) newView(commit *chain.VoteGroup) protocol.View {
	applied := l.blocks[commit.Height]
	return protocol.View{
		State: l.states[commit.Height], PreviousState: l.states[commit.Height-1], LastBlock: applied.summary,
		LastCommit: commit, RecordedCommit: applied.lastCommit,
	}
}
