package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signature"
)

// A transaction is a public key, padding, a hint and a signature.
const (
	transactionBytes = 200
	signedBytes      = transactionBytes - signature.HintSize - ed25519.SignatureSize
	submitInterval   = 250 * time.Millisecond
)

// verifyTransactions panics on an invalid signature, since the load has none.
func verifyTransactions(transactions [][]byte) {
	batch := signature.NewBatch(len(transactions))
	for _, transaction := range transactions {
		batch.Add((*[32]byte)(transaction), (*[64]byte)(transaction[signedBytes+signature.HintSize:]),
			(*signature.Hint)(transaction[signedBytes:]), transaction[:signedBytes])
	}
	if slices.Contains(batch.Verify(), false) {
		panic("a transaction was corrupted in transit")
	}
}

// generateLoad submits this node's share of the transactions, each from a sender of its own.
func (n *node) generateLoad(ctx context.Context, submit func([][]byte)) {
	ticksPerSecond := int(time.Second / submitInterval)
	tickCount := (warmupHeights + n.HeightCount + 2) * int(n.Interval/submitInterval)
	transactions := make([][]byte, tickCount*n.TransactionsPerSecond/ticksPerSecond/len(n.Addresses))
	for sequence := range transactions {
		publicKey, privateKey := chaintest.NewKey(fmt.Sprint(n.Index, "/", sequence))
		transactions[sequence] = make([]byte, signedBytes)
		copy(transactions[sequence], publicKey[:])
		signed := ed25519.Sign(privateKey, transactions[sequence])
		hint := signature.ComputeHint((*[32]byte)(&publicKey), (*[64]byte)(signed))
		transactions[sequence] = slices.Concat(transactions[sequence], hint[:], signed)
	}
	start := n.StartTime.Add(rand.N(submitInterval))
	for tick := 0; tick < tickCount && ctx.Err() == nil; tick++ {
		time.Sleep(time.Until(start.Add(time.Duration(tick) * submitInterval)))
		submit(transactions[len(transactions)*tick/tickCount : len(transactions)*(tick+1)/tickCount])
	}
}

// completeBlock records that this node holds every transaction of height, and returns the state after it.
func (n *node) completeBlock(height int64, transactionCount int) *chain.State {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recordCompletion(height)
	if height > warmupHeights {
		n.result.TransactionCount += int64(transactionCount)
	}
	return &chain.State{Height: height, Params: n.state.Params}
}
