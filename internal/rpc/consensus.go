package rpc

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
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
	height, err := s.resolveHeight(params.Height, 1)
	if err != nil {
		return nil, err
	}
	validators, err := s.backend.Store.LoadValidators(height)
	if err != nil {
		return nil, err
	}
	page, err := selectPage(validators.ToComet().Validators, params.Page, params.PerPage)
	return &coretypes.ResultValidators{
		BlockHeight: height,
		Validators:  page,
		Count:       len(page),
		Total:       validators.Len(),
	}, err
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
	votes := roundVotes{Round: status.Round}
	votes.Prevotes, votes.PrevotesBitArray = describeVotes(status, status.Prevotes, "SIGNED_MSG_TYPE_PREVOTE(Prevote)")
	votes.Precommits, votes.PrecommitsBitArray = describeVotes(status, status.Precommits,
		"SIGNED_MSG_TYPE_PRECOMMIT(Precommit)")
	// Monitors index this list by round, so earlier rounds have empty entries.
	rounds := make([]roundVotes, status.Round+1)
	for round := range rounds {
		rounds[round] = roundVotes{Round: int32(round), Prevotes: []string{}, Precommits: []string{}}
	}
	rounds[status.Round] = votes
	proposerIndex := validators.ProposerAt(status.Round)
	proposer := validators.At(proposerIndex).Address
	return encodeObject(member{"round_state", []member{
		{"height/round/step", fmt.Sprintf("%d/%d/%d", height, status.Round, getCometStep(status))},
		{"start_time", time.Now().Add(-status.SinceCommit)},
		{"proposal_block_hash", formatBlockHash(status.Proposal)},
		{"locked_block_hash", formatBlockHash(s.backend.GetLockedBlock(s.getMainKey(validators), height))},
		{"valid_block_hash", formatBlockHash(status.ValidBlock)},
		{"height_vote_set", rounds},
		{"proposer", cmttypes.ValidatorInfo{Address: proposer[:], Index: int32(proposerIndex)}},
	}})
}

func formatBlockHash(id chain.BlockID) string {
	if id.IsNil() {
		return ""
	}
	return id.Hash.String()
}

// getCometStep returns CometBFT's RoundStepType: new height, propose, prevote, precommit or commit.
func getCometStep(status Status) int {
	if status.Decided {
		return 8
	}
	return [...]int{
		chain.StepNone: 1, chain.StepProposal: 3, chain.StepPrevote: 4, chain.StepPrecommit: 6, chain.StepSkip: 6,
	}[status.Step]
}

// describeVotes follows the text of CometBFT's VoteSet, without the block hash and signature of each vote.
func describeVotes(status Status, voters chain.Bitmap, voteType string) (votes []string, summary string) {
	validators := status.State.Validators
	var bits strings.Builder
	for index := range validators.Len() {
		vote, bit := "nil-Vote", '_'
		if voters.Has(index) {
			address := validators.At(index).Address
			vote = fmt.Sprintf("Vote{%d:%X %d/%02d/%s}", index, address[:6], status.State.Height+1, status.Round, voteType)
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
