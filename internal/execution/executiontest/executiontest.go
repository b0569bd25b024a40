// Package executiontest runs executors on the built-in application and signs their blocks, without consensus.
package executiontest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/store"
)

// Network is a genesis with known validator keys and one funded account.
type Network struct {
	*chaintest.Chain
	AppGenesis app.GenesisState
	senderKey  ed25519.PrivateKey
	nextNonce  uint64
}

// NewNetwork returns a network with one validator per entry of powers, and idleAccountCount more accounts.
func NewNetwork(t testing.TB, idleAccountCount int, powers ...int64) *Network {
	sender, senderKey := chaintest.NewKey("sender")
	network := &Network{Chain: chaintest.NewChain(powers...), AppGenesis: app.NewGenesisState(), senderKey: senderKey}
	network.AppGenesis.Accounts = []app.GenesisAccount{{Address: transaction.DeriveAddress(sender), Balance: 1e15}}
	if idleAccountCount > 0 {
		group := app.AccountGroup{Balance: 1}
		for index := range idleAccountCount {
			address := newAddress(uint64(index))
			group.Addresses = append(group.Addresses, address[:]...)
		}
		network.AppGenesis.AccountGroups = []app.AccountGroup{group}
	}
	var err error
	network.Genesis.AppState, err = json.Marshal(network.AppGenesis)
	require.NoError(t, err)
	return network
}

func newAddress(index uint64) transaction.Address {
	return transaction.DeriveAddress(sha256.Sum256(fmt.Append(nil, index)))
}

// SignTransaction signs unsigned as the funded account, with its next nonce.
func (n *Network) SignTransaction(unsigned transaction.Transaction) []byte {
	unsigned.Nonce, unsigned.Fee = n.nextNonce, 1000
	n.nextNonce++
	return unsigned.Sign(transaction.NewDomain(n.Genesis.ChainID), n.senderKey)
}

// NewTransfers returns count valid transfers of 200 bytes.
func (n *Network) NewTransfers(count int) [][]byte {
	transfers := make([][]byte, count)
	for index := range transfers {
		transfers[index] = n.SignTransaction(transaction.Transaction{
			Kind: transaction.KindTransfer, Target: newAddress(n.nextNonce % 100_000), Amount: 1,
			Memo: make([]byte, 200-transaction.TransferSize),
		})
	}
	return transfers
}

// NewValidatorCreation returns a transaction that adds a validator whose key the network knows.
func (n *Network) NewValidatorCreation(name string, power uint64) []byte {
	publicKey, privateKey := chaintest.NewKey(name)
	n.Keys[publicKey] = privateKey
	owner := chain.PublicKey(n.senderKey[ed25519.SeedSize:]).Address()
	proof := ed25519.Sign(privateKey, chain.GetPossessionSignBytes(owner))
	return n.SignTransaction(transaction.Transaction{
		Kind: transaction.KindCreateValidator, ConsensusKey: publicKey,
		PossessionProof: (*[ed25519.SignatureSize]byte)(proof), Amount: power * n.AppGenesis.Params.StakePerPower,
	})
}

// Options configure a Node. The zero value keeps every block, in memory.
type Options struct {
	// Context, if set, replaces that of the test while the node opens.
	Context            context.Context
	FS                 vfs.FS
	Directory          string
	RetainBlocks       int64
	CheckpointInterval int64
	Trusted            execution.TrustedBlock
	OnCommit           func(*execution.Committed)
	LockMempool        func() (unlock func())
	// DeferInitChain leaves the InitChain of an external application to catch-up, as a node does.
	DeferInitChain        bool
	ExpectsPeers          bool
	HasRejectedRepetition bool
	// WrapApplication, if set, replaces the built-in application.
	WrapApplication func(*app.Application) abci.Application
}

// Node is an executor with its store and application.
type Node struct {
	*execution.Executor
	Store       *store.Store
	Application abci.Application
	network     *Network
	builtIn     *app.Application
}

// OpenNode opens a node until the test ends or Close is called. After an error nothing stays open.
func (n *Network) OpenNode(t testing.TB, options Options) (*Node, error) {
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	node := &Node{network: n}
	var err error
	if node.Store, err = store.Open(options.FS, options.FS.PathJoin(options.Directory, "data", "blocks")); err != nil {
		return nil, err
	}
	node.builtIn, err = app.Open(app.Options{
		FS: options.FS, Directory: options.FS.PathJoin(options.Directory, "data", "app"),
		CheckpointInterval: options.CheckpointInterval,
	})
	if err != nil {
		return nil, errors.Join(err, node.Store.Close())
	}
	node.Application = node.builtIn
	if options.WrapApplication != nil {
		node.Application = options.WrapApplication(node.builtIn)
	}
	genesisHash, err := n.Genesis.Hash()
	require.NoError(t, err)
	node.Executor, err = execution.Open(cmp.Or(options.Context, t.Context()), execution.Config{
		GenesisHash: genesisHash, ReadGenesis: func() (*chain.Genesis, error) { return n.Genesis, nil },
		Store: node.Store, Application: node.Application, RetainBlocks: options.RetainBlocks,
		OnCommit: options.OnCommit, LockMempool: options.LockMempool, Trusted: options.Trusted,
		ExpectsPeers: options.ExpectsPeers, HasRejectedRepetition: options.HasRejectedRepetition,
	})
	if err == nil && !options.DeferInitChain && node.GetMismatch() != nil {
		err = node.RepeatHandshake(t.Context())
	}
	if err != nil {
		return nil, errors.Join(err, node.Close())
	}
	t.Cleanup(func() { _ = node.Close() })
	return node, nil
}

// StartNode is OpenNode for a node that must open.
func (n *Network) StartNode(t testing.TB, options Options) *Node {
	t.Helper()
	node, err := n.OpenNode(t, options)
	require.NoError(t, err)
	return node
}

// Close closes the application and the store.
func (n *Node) Close() error { return errors.Join(n.builtIn.Close(), n.Store.Close()) }

// WaitForCheckpoint returns once the application is writing no checkpoint.
func (n *Node) WaitForCheckpoint(t testing.TB) {
	require.NoError(t, n.builtIn.WaitForCheckpoint())
}

// ProposeBlock builds the next block, one second after the last.
func (n *Node) ProposeBlock(t testing.TB, transactions ...[]byte) *chain.Block {
	t.Helper()
	state := n.State()
	block, err := n.BuildBlock(t.Context(), execution.BuildRequest{
		Height: state.Height + 1, Now: state.LastBlockID.Timestamp().Add(time.Second), Transactions: transactions,
		Proposer: state.Validators.At(state.Validators.ProposerAt(0)).Address, LastCommit: n.LastCommit(),
	})
	require.NoError(t, err)
	return block
}

// DecideBlock returns a decoded copy of block, with the precommits of all the node's current validators.
func (n *Node) DecideBlock(t testing.TB, block *chain.Block) execution.Decision {
	t.Helper()
	encoded, err := block.Encode()
	require.NoError(t, err)
	decoded, err := chain.DecodeBlock(encoded)
	require.NoError(t, err)
	id, _ := parts.ComputeID(chain.RulesV1, block, encoded) // All rules allow this form.
	precommit := chain.Message{Position: chain.Position{Height: block.Header.Height, Step: chain.StepPrecommit}, Block: id}
	return execution.Decision{
		Block: decoded, ID: id, Encoded: encoded, Commit: n.network.SignGroup(n.State().Validators, precommit),
	}
}

// CommitBlock builds, validates and applies the next block.
func (n *Node) CommitBlock(t testing.TB, transactions ...[]byte) execution.Decision {
	t.Helper()
	decision := n.DecideBlock(t, n.ProposeBlock(t, transactions...))
	n.PrepareBlock(decision.Block)
	require.NoError(t, n.ValidateBlock(t.Context(), decision.Block, decision.ID, len(decision.Encoded), n.LastCommit()))
	require.NoError(t, n.ApplyBlock(t.Context(), decision))
	n.WaitForCheckpoint(t)
	return decision
}

// CommitTransferBlocks commits blockCount blocks of transferCount transfers each.
func (n *Node) CommitTransferBlocks(t testing.TB, blockCount, transferCount int) []execution.Decision {
	t.Helper()
	decisions := make([]execution.Decision, blockCount)
	for index := range decisions {
		decisions[index] = n.CommitBlock(t, n.network.NewTransfers(transferCount)...)
	}
	return decisions
}

// RequireSameState fails the test unless both states encode to the same bytes.
func RequireSameState(t testing.TB, expected, actual *chain.State) {
	t.Helper()
	require.Equal(t, expected.Height, actual.Height)
	require.Equal(t, chain.MustMarshal(expected.ToProto()), chain.MustMarshal(actual.ToProto()), "state at height %d",
		expected.Height)
}
