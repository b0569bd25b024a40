package app

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	testChainID      = "test-1"
	testBalance      = 1_000_000
	testAccountCount = 6
	// Key i is both account i and the consensus key of validator i, which that account owns.
	testValidatorCount = 3
)

var testDomain = transaction.NewDomain(testChainID)

func getKey(index int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, index))
	return ed25519.NewKeyFromSeed(seed[:])
}

func getPublicKey(index int) [32]byte { return [32]byte(getKey(index)[32:]) }
func getAddress(index int) Address    { return transaction.DeriveAddress(getPublicKey(index)) }

func newTestGenesis() GenesisState {
	genesis := GenesisState{Params: Params{
		MinimumFee: 1, StakePerPower: 100, MaxValidators: 4, UnbondingBlocks: 5, SlashBasisPoints: 500,
		DowntimeWindowBlocks: 10, MaxMissedBlocks: 4, JailBlocks: 3,
	}}
	for index := range testAccountCount {
		genesis.Accounts = append(genesis.Accounts, GenesisAccount{Address: getAddress(index), Balance: testBalance})
	}
	for index := range testValidatorCount {
		genesis.Validators = append(genesis.Validators, GenesisValidator{
			ConsensusAddress: getAddress(index), Owner: getAddress(index), CommissionBasisPoints: 1000,
		})
	}
	return genesis
}

// testChain plays the engine: it applies validator updates with a delay of two blocks.
type testChain struct {
	t require.TestingT
	*Application
	height int64
	// powers holds the validator set of each height.
	powers   map[int64]map[Address]int64
	absent   map[Address]bool
	evidence []abcitypes.Misbehavior
	last     *abcitypes.RequestFinalizeBlock
}

func newInitChainRequest(t require.TestingT, genesis GenesisState) *abcitypes.RequestInitChain {
	encoded, err := json.Marshal(genesis)
	require.NoError(t, err)
	request := &abcitypes.RequestInitChain{ChainId: testChainID, InitialHeight: 1, AppStateBytes: encoded}
	for index := range genesis.Validators {
		request.Validators = append(request.Validators, abcitypes.Ed25519ValidatorUpdate(getKey(index)[32:], 10))
	}
	return request
}

func openApplication(t require.TestingT, fs vfs.FS) *Application {
	application, err := Open(Options{FS: fs, Directory: "/data/app", CheckpointInterval: 4})
	require.NoError(t, err)
	return application
}

func startChain(t require.TestingT, fs vfs.FS, genesis GenesisState) *testChain {
	powers := map[Address]int64{}
	for _, entry := range genesis.Validators {
		powers[entry.ConsensusAddress] = 10
	}
	chain := &testChain{
		t: t, Application: openApplication(t, fs), powers: map[int64]map[Address]int64{1: powers, 2: powers},
		absent: map[Address]bool{},
	}
	_, err := chain.InitChain(context.Background(), newInitChainRequest(t, genesis))
	require.NoError(t, err)
	return chain
}

// sign uses the sender's next nonce and, unless one is set, a fee of 1.
func (c *testChain) sign(sender int, unsigned transaction.Transaction) []byte {
	unsigned.Nonce += c.state.getAccount(getAddress(sender)).nonce()
	unsigned.Fee = max(unsigned.Fee, 1)
	return unsigned.Sign(testDomain, getKey(sender))
}

func (c *testChain) newRequest(transactions [][]byte) *abcitypes.RequestFinalizeBlock {
	request := &abcitypes.RequestFinalizeBlock{
		Height: c.height + 1, Hash: fmt.Append(nil, c.height+1), Txs: transactions, Misbehavior: c.evidence,
	}
	powers := c.powers[c.height]
	for _, address := range slices.SortedFunc(maps.Keys(powers),
		func(a, b Address) int { return slices.Compare(a[:], b[:]) }) {
		vote := abcitypes.VoteInfo{
			Validator: abcitypes.Validator{Address: address[:], Power: powers[address]}, BlockIdFlag: cmtproto.BlockIDFlagCommit,
		}
		if c.absent[address] {
			vote.BlockIdFlag = cmtproto.BlockIDFlagAbsent
		}
		request.DecidedLastCommit.Votes = append(request.DecidedLastCommit.Votes, vote)
	}
	return request
}

// finalizeBlock returns the result codes.
func (c *testChain) finalizeBlock(transactions ...[]byte) (codes []uint32) {
	c.last = c.newRequest(transactions)
	response, err := c.FinalizeBlock(context.Background(), c.last)
	require.NoError(c.t, err)
	c.height, c.evidence = c.height+1, nil
	powers := maps.Clone(c.powers[c.height+1])
	for _, update := range response.ValidatorUpdates {
		address := transaction.DeriveAddress([32]byte(update.PubKey.GetEd25519()))
		require.NotEqual(c.t, powers[address], update.Power, "redundant update, or removal of a non-member")
		if powers[address] = update.Power; update.Power == 0 {
			delete(powers, address)
		}
	}
	require.NotEmpty(c.t, powers)
	c.powers[c.height+2] = powers
	for _, result := range response.TxResults {
		codes = append(codes, result.Code)
	}
	return codes
}

func (c *testChain) finalizeBlocks(count int) {
	for range count {
		c.finalizeBlock()
	}
}

// execute runs a block with one transaction and returns its code.
func (c *testChain) execute(sender int, kind transaction.Kind, target int, amount uint64) uint32 {
	operation := newOperation(kind, target, amount)
	operation.PossessionProof = provePossession(target, sender)
	return c.finalizeBlock(c.sign(sender, operation))[0]
}

func provePossession(keyIndex, owner int) *[64]byte {
	return (*[64]byte)(ed25519.Sign(getKey(keyIndex), chain.GetPossessionSignBytes(chain.Address(getAddress(owner)))))
}

func newOperation(kind transaction.Kind, target int, amount uint64) transaction.Transaction {
	return transaction.Transaction{
		Kind: kind, Target: getAddress(target), ConsensusKey: getPublicKey(target),
		PossessionProof: provePossession(target, target), Amount: amount,
	}
}

func (c *testChain) addEvidence(offender int, height int64) {
	address := getAddress(offender)
	c.evidence = append(c.evidence, abcitypes.Misbehavior{
		Type: abcitypes.MisbehaviorType_DUPLICATE_VOTE, Validator: abcitypes.Validator{Address: address[:]}, Height: height,
	})
}

func queryView[View any](chain *testChain, path string, index int) (view View) {
	response, err := chain.Query(context.Background(), &abcitypes.RequestQuery{
		Path: path, Data: []byte(getAddress(index).String()),
	})
	require.NoError(chain.t, err)
	require.Zero(chain.t, response.Code, response.Log)
	require.NoError(chain.t, json.Unmarshal(response.Value, &view))
	return view
}

func (c *testChain) getBalance(index int) uint64 {
	return queryView[AccountView](c, QueryAccount, index).Balance
}

func (c *testChain) getValidator(index int) ValidatorView {
	return queryView[ValidatorView](c, QueryValidator, index)
}

// getNextPower returns a validator's power once the last block's updates are in force.
func (c *testChain) getNextPower(index int) int64 {
	return c.powers[c.height+2][getAddress(index)]
}

// encode returns the content of the state's checkpoint file.
func (s *state) encode() []byte {
	var encoded bytes.Buffer
	if err := s.freeze().writeCheckpoint(&encoded); err != nil {
		panic(err)
	}
	return encoded.Bytes()
}

func decodeState(encoded, expectedHash []byte) (*state, error) {
	file := io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded)))
	entry, err := readCheckpoint(file)
	if err != nil {
		return nil, err
	}
	if err := entry.checkHash(expectedHash); err != nil {
		return nil, err
	}
	return entry.loadState(file)
}
