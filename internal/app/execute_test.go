package app

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func newTransfer(recipient int, amount uint64) transaction.Transaction {
	return newOperation(transaction.KindTransfer, recipient, amount)
}

func TestTransferAppliesOnce(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	transfer := chain.sign(3, newTransfer(99, 40))
	require.Equal(t, []uint32{transaction.CodeOK, transaction.CodeNonceUsed}, chain.finalizeBlock(transfer, transfer))
	require.Equal(t, []uint32{transaction.CodeNonceUsed}, chain.finalizeBlock(transfer))
	require.Equal(t, transaction.CodeOK, chain.execute(3, transaction.KindTransfer, 3, 1000))
	require.EqualValues(t, testBalance-42, chain.getBalance(3))
	require.EqualValues(t, 40, chain.getBalance(99))
}

func TestInvalidTransactionMovesNothing(t *testing.T) {
	signTransfer := func(domain transaction.Domain, sender int, nonce, fee, amount uint64) []byte {
		return (&transaction.Transaction{
			Kind: transaction.KindTransfer, Nonce: nonce, Fee: fee, Target: getAddress(4), Amount: amount,
		}).Sign(domain, getKey(sender))
	}
	badSignature := signTransfer(testDomain, 3, 0, 1, 5)
	retagged := signTransfer(transaction.NewDomain("other"), 3, 0, 1, 5)
	badSignature[len(badSignature)-32] ^= 1
	copy(retagged[2:], testDomain[:4])
	for name, test := range map[string]struct {
		encoded       []byte
		expectedCode  uint32
		expectedNonce uint64
	}{
		"empty":           {nil, transaction.CodeMalformed, 0},
		"truncated":       {signTransfer(testDomain, 3, 0, 1, 5)[:140], transaction.CodeMalformed, 0},
		"wrong chain":     {signTransfer(transaction.NewDomain("other"), 3, 0, 1, 5), transaction.CodeWrongChain, 0},
		"replaced tag":    {retagged, transaction.CodeBadSignature, 0},
		"bad signature":   {badSignature, transaction.CodeBadSignature, 0},
		"unknown sender":  {signTransfer(testDomain, 99, 0, 1, 0), transaction.CodeInsufficientFunds, 0},
		"no fee":          {signTransfer(testDomain, 3, 0, 0, 5), transaction.CodeFeeTooLow, 1},
		"overdraft":       {signTransfer(testDomain, 3, 0, 1, testBalance), transaction.CodeInsufficientFunds, 1},
		"overflowing sum": {signTransfer(testDomain, 3, 0, 2, math.MaxUint64), transaction.CodeInsufficientFunds, 1},
	} {
		t.Run(name, func(t *testing.T) {
			chain := startChain(t, vfs.NewMem(), newTestGenesis())
			checked, err := chain.CheckTx(t.Context(), &abcitypes.RequestCheckTx{Tx: test.encoded})
			require.NoError(t, err)
			require.Equal(t, test.expectedCode, checked.Code)
			require.NotEmpty(t, checked.Log)
			supply := chain.state.newSupplyView()
			if name == "unknown sender" {
				test.expectedCode = transaction.CodeUnknownSender
			}
			require.Equal(t, []uint32{test.expectedCode}, chain.finalizeBlock(test.encoded))
			require.Equal(t, supply, chain.state.newSupplyView())
			require.Equal(t, AccountView{getAddress(3), testBalance, test.expectedNonce},
				queryView[AccountView](chain, QueryAccount, 3))
		})
	}
}

func TestFutureNonceIsAdmittedButNotExecuted(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	unsigned := newTransfer(4, 7)
	unsigned.Nonce = 2
	transfer := chain.sign(3, unsigned)
	admissions := chain.CheckTransactions([][]byte{nil, transfer})
	require.Equal(t, transaction.CodeMalformed, admissions[0].Code)
	require.Zero(t, admissions[1].Code)
	require.Equal(t, []uint64{2, 0, 8, testBalance}, []uint64{
		admissions[1].Nonce, admissions[1].NextNonce, admissions[1].Cost, admissions[1].Balance,
	})
	require.Equal(t, []uint32{transaction.CodeNonceGap}, chain.finalizeBlock(transfer))
}

func TestFastPathsGiveTheSameState(t *testing.T) {
	plain := startChain(t, vfs.NewMem(), newTestGenesis())
	var transactions [][]byte
	for nonce := range uint64(maxBatchSize + 50) {
		unsigned := newTransfer(4, 1)
		unsigned.Nonce, unsigned.Fee = nonce, 1
		transactions = append(transactions, unsigned.Sign(testDomain, getKey(3)))
	}
	transactions[maxBatchSize+10][len(transactions[0])-32] ^= 1
	codes := plain.finalizeBlock(transactions...)
	require.Equal(t, []uint32{transaction.CodeOK, transaction.CodeBadSignature, transaction.CodeNonceGap},
		codes[maxBatchSize+9:][:3])

	preverified := startChain(t, vfs.NewMem(), newTestGenesis())
	preverified.PreverifyBlock(plain.last.Hash, make([][]byte, len(transactions)), nil)
	preverified.PreverifyBlock(plain.last.Hash, transactions, nil)
	require.Equal(t, codes, preverified.finalizeBlock(transactions...))
	require.Equal(t, plain.appHash, preverified.appHash)

	certified := startChain(t, vfs.NewMem(), newTestGenesis())
	_, err := certified.FinalizeCertifiedBlock(t.Context(), plain.last, codes[1:])
	require.ErrorContains(t, err, "result codes")
	response, err := certified.FinalizeCertifiedBlock(t.Context(), plain.last, codes)
	require.NoError(t, err)
	require.Equal(t, plain.appHash, response.AppHash)
}

func TestVerifyOnlyTransactionsThatAreNotMarked(t *testing.T) {
	plain := startChain(t, vfs.NewMem(), newTestGenesis())
	var transactions [][]byte
	var areVerified []bool
	for index := range 40 {
		unsigned := newTransfer(4, 1)
		unsigned.Nonce, unsigned.Fee = uint64(index), 1
		transactions = append(transactions, unsigned.Sign(testDomain, getKey(3)))
		areVerified = append(areVerified, index%2 == 0)
		if index%8 == 7 {
			transactions[index][len(transactions[0])-32] ^= 1
		}
	}
	codes := plain.finalizeBlock(transactions...)
	require.Equal(t, []uint32{transaction.CodeBadSignature, transaction.CodeNotExecuted}, codes[31:33])
	preverified := startChain(t, vfs.NewMem(), newTestGenesis())
	preverified.PreverifyBlock(plain.last.Hash, transactions, areVerified)
	require.Equal(t, codes, preverified.finalizeBlock(transactions...))
	require.Equal(t, []uint32{transaction.CodeOK}, computeBlockCodes(testDomain, transactions[7:8], []bool{true}))
}

func TestRejectInvalidGenesis(t *testing.T) {
	for expected, edit := range map[string]func(*GenesisState){
		"occurs twice":         func(genesis *GenesisState) { genesis.Accounts[1] = genesis.Accounts[0] },
		"total supply exceeds": func(genesis *GenesisState) { genesis.Accounts[1].Balance = MaxSupply },
		"stake_per_power is 0": func(genesis *GenesisState) { genesis.Params.StakePerPower = 0 },
		"maximum voting power": func(genesis *GenesisState) {
			genesis.Params.StakePerPower, genesis.RewardReserve = 1, MaxSupply/2
		},
		"maximum evidence age":    func(genesis *GenesisState) { genesis.Params.UnbondingBlocks = 4 },
		"not in the genesis":      func(genesis *GenesisState) { genesis.Validators[0].ConsensusAddress = Address{1} },
		"commission_basis_points": func(genesis *GenesisState) { genesis.Validators[0].CommissionBasisPoints = 10_001 },
	} {
		genesis := newTestGenesis()
		edit(&genesis)
		request := newInitChainRequest(t, genesis)
		request.ConsensusParams = &cmtproto.ConsensusParams{Evidence: &cmtproto.EvidenceParams{MaxAgeNumBlocks: 5}}
		_, err := newGenesisState(request, chain.NewestRules)
		require.ErrorContains(t, err, expected)
	}
	_, err := ParseGenesisState([]byte(`{"params": {"minimum_fees": 2}}`))
	require.ErrorContains(t, err, "minimum_fees")
}

func FuzzGenesisState(f *testing.F) {
	request := newInitChainRequest(f, newTestGenesis())
	f.Add(request.AppStateBytes)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if created, err := newGenesisState(&abcitypes.RequestInitChain{
			Validators: request.Validators, AppStateBytes: encoded,
		}, chain.NewestRules); err == nil {
			requireInvariants(t, created)
		}
	})
}

func FuzzQuery(f *testing.F) {
	chain := startChain(f, vfs.NewMem(), newTestGenesis())
	for _, path := range []string{
		QueryAccount, QueryAccounts, QueryValidator, QueryValidators, QueryDelegations, QuerySupply, QueryParams,
	} {
		f.Add(path, []byte(getAddress(0).String()))
	}
	f.Fuzz(func(t *testing.T, path string, data []byte) {
		response, err := chain.Query(t.Context(), &abcitypes.RequestQuery{Path: path, Data: data})
		require.NoError(t, err)
		require.Equal(t, response.IsErr(), response.Log != "")
	})
}

// BenchmarkBlock measures blocks of 3,000 transfers of 200 bytes between
// accounts drawn by Zipf's law, with 200 validators.
func BenchmarkBlock(b *testing.B) {
	for _, accountCount := range []int{100_000, 1_000_000} {
		random := rand.New(rand.NewPCG(1, 1))
		drawAccount := func() int { return int(0.56*math.Pow(float64(accountCount)/0.56, random.Float64()) + 0.44) }
		genesis := NewGenesisState()
		for index := range 200 {
			genesis.Validators = append(genesis.Validators, GenesisValidator{ConsensusAddress: getAddress(index)})
		}
		addresses, positions := make([]byte, 20*accountCount), random.Perm(accountCount)
		for index := range accountCount {
			binary.BigEndian.PutUint64(addresses[20*index:], random.Uint64())
		}
		nonces, blocks := map[int]uint64{}, make([][][]byte, 60)
		for index := range blocks {
			for range 3000 {
				sender, recipient := drawAccount(), drawAccount()
				senderAddress, recipientAddress := getAddress(sender), getAddress(recipient)
				copy(addresses[20*positions[sender%accountCount]:], senderAddress[:])
				copy(addresses[20*positions[recipient%accountCount]:], recipientAddress[:])
				unsigned := transaction.Transaction{
					Kind: transaction.KindTransfer, Nonce: nonces[sender], Fee: 1, Target: recipientAddress, Amount: 1,
					Memo: make([]byte, 200-transaction.TransferSize),
				}
				blocks[index] = append(blocks[index], unsigned.Sign(testDomain, getKey(sender)))
				nonces[sender]++
			}
		}
		genesis.AccountGroups = []AccountGroup{{testBalance, addresses}}
		for _, isCertified := range []bool{false, true} {
			b.Run(fmt.Sprintf("accounts=%d/certified=%t", accountCount, isCertified), func(b *testing.B) {
				benchmarkBlocks(b, genesis, blocks, isCertified)
			})
		}
		b.Run(fmt.Sprintf("accounts=%d/restore", accountCount), func(b *testing.B) {
			chain := startChain(b, vfs.NewMem(), genesis)
			encoded := chain.state.encode()
			for b.Loop() {
				_, err := decodeState(encoded, chain.appHash)
				require.NoError(b, err)
			}
		})
	}
}

func benchmarkBlocks(b *testing.B, genesis GenesisState, blocks [][][]byte, isCertified bool) {
	b.ReportAllocs()
	var chain *testChain
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		if index%len(blocks) == 0 {
			chain = startChain(b, vfs.NewMem(), genesis)
			chain.finalizeBlock()
		}
		request := chain.newRequest(blocks[index%len(blocks)])
		request.Height, request.Hash = int64(2+index%len(blocks)), nil
		b.StartTimer()
		codes := make([]uint32, len(request.Txs))
		if !isCertified {
			codes = computeStaticCodes(testDomain, request.Txs, unlimitedBadSignatures)
		}
		response, err := chain.executeBlock(request, codes)
		require.NoError(b, err)
		require.Zero(b, response.TxResults[len(codes)-1].Code)
	}
}
