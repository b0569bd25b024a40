package rpc

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtp2p "github.com/cometbft/cometbft/p2p"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

const (
	evidenceType = "tendermint/DuplicateVoteEvidence"
	// maxEvidenceBytes is about eight times the indented JSON of two votes.
	maxEvidenceBytes = 16 << 10
)

type (
	validatorsParams struct {
		Height  *jsonrpc.Integer `json:"height"`
		Page    *jsonrpc.Integer `json:"page"`
		PerPage jsonrpc.Integer  `json:"per_page"`
	}
	evidenceParams struct {
		Evidence json.RawMessage `json:"evidence"`
	}
	roundVotes struct {
		Round              int32    `json:"round"`
		Prevotes           []string `json:"prevotes"`
		PrevotesBitArray   string   `json:"prevotes_bit_array"`
		Precommits         []string `json:"precommits"`
		PrecommitsBitArray string   `json:"precommits_bit_array"`
	}
)

func (s *Server) listValidators(_ *jsonrpc.Call, params validatorsParams) (*coretypes.ResultValidators, error) {
	height, validators, err := s.loadValidators(params.Height)
	if err != nil {
		return nil, err
	}
	page, err := selectPage(validators, params.Page, params.PerPage)
	return &coretypes.ResultValidators{
		BlockHeight: height, Validators: page, Count: len(page), Total: len(validators),
	}, err
}

func (s *Server) loadValidators(requested *jsonrpc.Integer) (height int64, _ []*cmttypes.Validator, err error) {
	if earlier, err := s.loadEarlierHeader(requested); err != nil {
		return 0, nil, err
	} else if earlier != nil {
		return int64(*requested), earlier.Validators, nil
	}
	if height, err = s.resolveHeight(requested, 1); err != nil {
		return 0, nil, err
	}
	validators, err := s.backend.Store.LoadValidators(height)
	if err != nil {
		return 0, nil, err
	}
	return height, validators.ToComet().Validators, nil
}

func (s *Server) getConsensusParams(_ *jsonrpc.Call, params heightParams) (*coretypes.ResultConsensusParams, error) {
	height, err := s.resolveHeight(params.Height, 1)
	if err != nil {
		return nil, err
	}
	state, err := s.backend.Store.LoadState(height - 1)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultConsensusParams{BlockHeight: height, ConsensusParams: *state.Params.ToComet()}, nil
}

func (s *Server) getConsensusState(*jsonrpc.Call, noParams) (json.RawMessage, error) {
	status := s.readStatus()
	validators, height := status.State.Validators, status.State.Height+1
	return encodeObject(member{"round_state", []member{
		{"height/round/step", fmt.Sprintf("%d/%d/%d", height, status.Round, getCometStep(status.Step, status.Decided))},
		{"start_time", time.Now().Add(-status.SinceCommit)},
		{"proposal_block_hash", formatBlockHash(status.Proposal)},
		{"locked_block_hash", formatBlockHash(s.backend.GetLockedBlock(s.getMainKey(validators), height))},
		{"valid_block_hash", formatBlockHash(status.ValidBlock)},
		{"height_vote_set", listRoundVotes(status)},
		{"proposer", describeProposer(validators, status.Round)},
	}})
}

// dumpConsensusState has the members of CometBFT's round state that monitors read. It omits blocks, and the states of
// peers, which the mesh does not track.
func (s *Server) dumpConsensusState(*jsonrpc.Call, noParams) (json.RawMessage, error) {
	status := s.readStatus()
	state := status.State
	validators := state.Validators.ToComet()
	validators.Proposer = validators.Validators[state.Validators.ProposerAt(status.Round)]
	roundState := []member{
		{"height", state.Height + 1}, {"round", status.Round}, {"step", getCometStep(status.Step, status.Decided)},
		{"start_time", time.Now().Add(-status.SinceCommit)},
		{"validators", validators}, {"votes", listRoundVotes(status)},
	}
	if !state.IsGenesis() {
		commit, err := s.loadLatestCommit(state.Height)
		if err != nil {
			return nil, err
		}
		votes, summary := describeVotes(state.LastValidators, commit.Position, commit.Signers)
		roundState = append(roundState, member{"last_validators", state.LastValidators.ToComet()},
			member{"last_commit", []member{{"votes", votes}, {"votes_bit_array", summary}}})
	}
	peers := []coretypes.PeerStateInfo{}
	for _, peer := range s.backend.GetPeers() {
		peers = append(peers, coretypes.PeerStateInfo{
			NodeAddress: peer.ID.String()[:2*cmtp2p.IDByteLength] + "@" + peer.Address, PeerState: json.RawMessage("{}"),
		})
	}
	return encodeObject(member{"round_state", roundState}, member{"peers", peers})
}

// loadLatestCommit also has the commit of a restored snapshot, whose block the store lacks.
func (s *Server) loadLatestCommit(height int64) (*chain.VoteGroup, error) {
	if head := s.backend.Store.Head(); head.State.Height == height {
		return head.Commit, nil
	}
	return s.backend.Store.LoadCommit(height)
}

func describeProposer(validators *chain.ValidatorSet, round int32) cmttypes.ValidatorInfo {
	index := validators.ProposerAt(round)
	address := validators.At(index).Address
	return cmttypes.ValidatorInfo{Address: address[:], Index: int32(index)}
}

// listRoundVotes has empty entries for earlier rounds, because monitors index the list by round.
func listRoundVotes(status Status) []roundVotes {
	rounds := make([]roundVotes, status.Round+1)
	for round := range rounds {
		rounds[round] = roundVotes{Round: int32(round), Prevotes: []string{}, Precommits: []string{}}
	}
	votes, validators := &rounds[status.Round], status.State.Validators
	position := chain.Position{Height: status.State.Height + 1, Round: status.Round, Step: chain.StepPrevote}
	votes.Prevotes, votes.PrevotesBitArray = describeVotes(validators, position, status.Prevotes)
	position.Step = chain.StepPrecommit
	votes.Precommits, votes.PrecommitsBitArray = describeVotes(validators, position, status.Precommits)
	return rounds
}

func formatBlockHash(id chain.BlockID) string {
	if id.IsNil() {
		return ""
	}
	return id.Hash.String()
}

func getCometStep(step chain.Step, isDecided bool) cstypes.RoundStepType {
	if isDecided {
		return cstypes.RoundStepCommit
	}
	return [...]cstypes.RoundStepType{
		chain.StepNone: cstypes.RoundStepNewHeight, chain.StepProposal: cstypes.RoundStepPropose,
		chain.StepPrevote: cstypes.RoundStepPrevote, chain.StepPrecommit: cstypes.RoundStepPrecommit,
		chain.StepSkip: cstypes.RoundStepPrecommit,
	}[step]
}

// describeVotes follows the text of CometBFT's VoteSet, without the block hash and signature of each vote.
func describeVotes(
	validators *chain.ValidatorSet, position chain.Position, voters chain.Bitmap,
) (votes []string, summary string) {
	voteType := "SIGNED_MSG_TYPE_PREVOTE(Prevote)"
	if position.Step == chain.StepPrecommit {
		voteType = "SIGNED_MSG_TYPE_PRECOMMIT(Precommit)"
	}
	var bits strings.Builder
	for index := range validators.Len() {
		vote, bit := "nil-Vote", '_'
		if voters.Has(index) {
			address := validators.At(index).Address
			vote = fmt.Sprintf("Vote{%d:%X %d/%02d/%s}", index, address[:6], position.Height, position.Round, voteType)
			bit = 'x'
		}
		votes = append(votes, vote)
		bits.WriteRune(bit)
	}
	power, total := validators.SumPower(voters), validators.TotalPower()
	return votes, fmt.Sprintf("BA{%d:%s} %d/%d = %.2f", validators.Len(), bits.String(), power, total,
		float64(power)/float64(total))
}

// decodeEvidence checks the size and the type first, because cmtjson decodes any registered type, to any depth.
func decodeEvidence(encoded json.RawMessage) (*chain.Evidence, error) {
	if len(encoded) > maxEvidenceBytes {
		return nil, fmt.Errorf("evidence has %d bytes, limit is %d", len(encoded), maxEvidenceBytes)
	}
	var envelope struct {
		Type string `json:"type"`
	}
	if err := json.Unmarshal(encoded, &envelope); err != nil {
		return nil, err
	}
	if envelope.Type != evidenceType {
		return nil, fmt.Errorf("evidence has type %.80q, expected %s", envelope.Type, evidenceType)
	}
	evidence := &chain.Evidence{}
	return evidence, cmtjson.Unmarshal(encoded, evidence)
}

func (s *Server) broadcastEvidence(_ *jsonrpc.Call, params evidenceParams) (*coretypes.ResultBroadcastEvidence, error) {
	evidence, err := decodeEvidence(params.Evidence)
	if err != nil {
		return nil, fmt.Errorf("decode evidence: %w", err)
	}
	if err := s.backend.AddEvidence(evidence); err != nil {
		return nil, fmt.Errorf("failed to add evidence: %w", err)
	}
	return &coretypes.ResultBroadcastEvidence{Hash: evidence.Hash()}, nil
}
