package chain_test

import (
	"math/rand/v2"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// advanceOneSecond passes the next state through its encoding, as a snapshot does.
func advanceOneSecond(t *testing.T, state *chain.State, response abci.ResponseFinalizeBlock) *chain.State {
	id := chaintest.NewBlockID("block")
	id.Time = state.LastBlockID.Time + int64(time.Second)
	next, err := state.Advance(&chain.Block{}, id, &response, chain.Hash{})
	require.NoError(t, err)
	next, err = chain.StateFromProto(next.ToProto())
	require.NoError(t, err)
	return next
}

func newUnsignedEvidence(offender chain.Validator, height int64) *chain.Evidence {
	return &chain.Evidence{VoteA: &cmttypes.Vote{Height: height, ValidatorAddress: offender.Address[:]}}
}

func TestStampEvidenceWithPowerAndTimeOfOffense(t *testing.T) {
	const blockCount = 2000
	for changeInterval, exactPowerAge := range map[int64]int64{150: blockCount, 1: 8} {
		state, err := chaintest.NewChain(100, 300).Genesis.NewState()
		require.NoError(t, err)
		offender, states, random := state.Validators.At(1), []*chain.State{}, rand.New(rand.NewPCG(1, 2))
		for height := range int64(blockCount) {
			var response abci.ResponseFinalizeBlock
			if height%changeInterval == 0 {
				update := abci.Ed25519ValidatorUpdate(offender.PublicKey[:], 1+random.Int64N(1000))
				response.ValidatorUpdates = append(response.ValidatorUpdates, update)
			}
			state = advanceOneSecond(t, state, response)
			states = append(states, state)
		}
		for _, offense := range states {
			stamped, age := state.StampEvidence(newUnsignedEvidence(offender,
				offense.Height)), state.Height-offense.Height
			index, _ := offense.LastValidators.IndexOf(offender.Address)
			power := offense.LastValidators.At(index).Power
			require.LessOrEqual(t, stamped.ValidatorPower, power, "age %d", age)
			if age < exactPowerAge {
				require.Equal(t, power, stamped.ValidatorPower, "age %d", age)
				require.Equal(t, offense.LastValidators.TotalPower(), stamped.TotalVotingPower, "age %d", age)
			}
			earliest, latest := offense.LastBlockID.Timestamp(), offense.LastBlockID.Timestamp()
			if age >= 128 {
				latest = latest.Add(time.Duration(age) * time.Second / 16)
			}
			require.WithinRange(t, stamped.Timestamp, earliest, latest, "age %d", age)
		}
		require.Less(t, state.ToProto().SizeVT(), 3000)
	}
}

func TestRefuseEvidenceOfHeightWithoutPower(t *testing.T) {
	state, err := chaintest.NewChain(100, 300).Genesis.NewState()
	require.NoError(t, err)
	offender := state.Validators.At(1)
	for height := 1; height <= 8; height++ {
		var response abci.ResponseFinalizeBlock
		if power, isUpdated := map[int]int64{1: 0, 4: 50}[height]; isUpdated {
			response.ValidatorUpdates = []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(offender.PublicKey[:],
				power)}
		}
		state = advanceOneSecond(t, state, response)
		for offenseHeight := int64(1); offenseHeight <= state.Height; offenseHeight++ {
			_, err := state.CheckEvidenceSubject(newUnsignedEvidence(offender, offenseHeight))
			require.Equal(t, offenseHeight < 3 || offenseHeight >= 6, err == nil, "heights %d and %d", offenseHeight,
				height)
		}
	}
}

func TestExpireEvidenceByUpdatedParameters(t *testing.T) {
	state, err := chaintest.NewChain(100).Genesis.NewState()
	require.NoError(t, err)
	for _, phase := range []struct{ maxBlocks, maxSeconds, expectedExpiredHeight int64 }{
		{5, 2, 15}, {5, 12, 27}, {1000, 1000, 28},
	} {
		update := &cmtproto.ConsensusParams{Evidence: &cmtproto.EvidenceParams{
			MaxAgeNumBlocks: phase.maxBlocks, MaxAgeDuration: time.Duration(phase.maxSeconds) * time.Second,
		}}
		for range 20 {
			state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{ConsensusParamUpdates: update})
		}
		_, err = state.CheckEvidenceSubject(newUnsignedEvidence(state.Validators.At(0), phase.expectedExpiredHeight))
		require.ErrorIs(t, err, chain.ErrStaleEvidence)
		_, err = state.CheckEvidenceSubject(newUnsignedEvidence(state.Validators.At(0), phase.expectedExpiredHeight+1))
		require.NoError(t, err)
	}
}

func TestReturnDoesNotAcquitAnOffenseUnderTheFirstRules(t *testing.T) {
	state, err := chaintest.NewChain(100, 300).Genesis.NewState()
	require.NoError(t, err)
	offender := state.Validators.At(1)
	for power, rules := range []chain.RulesVersion{chain.RulesV1, chain.NewestRules} {
		state.Rules = rules
		update := abci.Ed25519ValidatorUpdate(offender.PublicKey[:], int64(power))
		state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{ValidatorUpdates: []abci.ValidatorUpdate{update}})
		for range 3 {
			state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{})
		}
	}
	subject, err := state.CheckEvidenceSubject(newUnsignedEvidence(offender, 2))
	require.NoError(t, err)
	require.Equal(t, offender.Power, subject.Power)
	_, err = state.CheckEvidenceSubject(newUnsignedEvidence(offender, 3))
	require.ErrorContains(t, err, "was not a validator")
}

func TestOffenseOutsideThePunishedRangeStaysPunishable(t *testing.T) {
	for _, rules := range []chain.RulesVersion{chain.RulesV3, chain.RulesV4} {
		state, err := chaintest.NewChain(100, 300).Genesis.NewState()
		require.NoError(t, err)
		state.Rules = rules
		offender := state.Validators.At(1)
		for range 8 {
			state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{})
		}
		for _, punishedHeight := range []int64{6, 3} {
			block := &chain.Block{Evidence: []*chain.Evidence{newUnsignedEvidence(offender, punishedHeight)}}
			state, err = state.Advance(block, state.LastBlockID, &abci.ResponseFinalizeBlock{}, chain.Hash{})
			require.NoError(t, err)
			state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{})
			for height := int64(1); height <= 8; height++ {
				_, err := state.CheckEvidenceSubject(newUnsignedEvidence(offender, height))
				require.Equal(t, height < punishedHeight || height > 6 && rules == chain.RulesV4, err == nil,
					"rules version %d, height %d: %v", rules, height, err)
			}
		}
	}
}

func TestNewBlockSizeKeepsTheEvidenceAge(t *testing.T) {
	const maxAge, blockCount = 300, 400
	for rules, isExpired := range map[chain.RulesVersion]bool{chain.RulesV4: false, chain.RulesV5: true} {
		state, err := chaintest.NewChain(100).Genesis.NewState()
		require.NoError(t, err)
		state.Rules, state.Params.MaxEvidenceAgeBlocks = rules, maxAge
		update := &cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxBytes: 8 << 20, MaxGas: -1}}
		for range blockCount {
			state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{ConsensusParamUpdates: update})
		}
		_, err = state.CheckEvidenceSubject(newUnsignedEvidence(state.Validators.At(0), blockCount-maxAge))
		require.Equal(t, isExpired, err != nil, "rules version %d: %v", rules, err)
	}
}

func TestOffenseBelowTheInitialHeightIsStale(t *testing.T) {
	genesis := chaintest.NewChain(100).Genesis
	genesis.InitialHeight = 50
	state, err := genesis.NewState()
	require.NoError(t, err)
	for range 3 {
		_, err = state.CheckEvidenceSubject(newUnsignedEvidence(state.Validators.At(0), 49))
		require.ErrorIs(t, err, chain.ErrStaleEvidence)
		_, err = state.CheckEvidenceSubject(newUnsignedEvidence(state.Validators.At(0), 50))
		require.NoError(t, err)
		state = advanceOneSecond(t, state, abci.ResponseFinalizeBlock{})
	}
}
