package main

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	shortIDBytes = 8
	// A relay sends what it has collected to every node at this interval.
	relayInterval = 250 * time.Millisecond
	// A proposer names only transactions that it has held for maturity, so that most nodes have them.
	maturity = 100 * time.Millisecond
	// The first byte of a message says whether a relay should pass it on.
	kindSubmitted, kindRelayed = 0, 1
)

type shortID [shortIDBytes]byte

type gossipedTransaction struct {
	encoded    []byte
	receivedAt time.Time
}

// compactBlocks gossips every transaction to every node, and a block lists their short IDs. It is
// the design at its cheapest: each node receives a transaction exactly once, through one relay, and
// does not check it on arrival. A dead relay would lose transactions, and nothing here repairs that.
type compactBlocks struct {
	*node
	pool      map[shortID]gossipedTransaction
	collected []byte
	// awaited lists the short IDs of each block that is not complete.
	awaited map[int64][]byte
}

func (node *node) newCompactBlocks(ctx context.Context) design {
	compact := &compactBlocks{node: node, pool: map[shortID]gossipedTransaction{}, awaited: map[int64][]byte{}}
	node.startGossip(ctx, compact)
	node.host.Register(transactionGossipChannel, experimentLimits, compact.receiveTransactions)
	go node.generateLoad(ctx, compact.submitTransactions)
	return compact
}

func (compact *compactBlocks) submitTransactions(transactions [][]byte) {
	verifyTransactions(transactions)
	relays, payload := compact.host.Relays(), append([]byte{kindSubmitted}, slices.Concat(transactions...)...)
	if !compact.host.Send(relays[rand.IntN(len(relays))], transactionGossipChannel, payload) {
		_ = compact.receiveTransactions(compact.host.ID(), payload) // It returns nil.
	}
}

func (compact *compactBlocks) receiveTransactions(_ p2p.ID, payload []byte) error {
	compact.mutex.Lock()
	defer compact.mutex.Unlock()
	if payload[0] == kindSubmitted {
		if compact.collected == nil {
			compact.collected = []byte{kindRelayed}
			time.AfterFunc(relayInterval, compact.relayCollected)
		}
		compact.collected = append(compact.collected, payload[1:]...)
		return nil
	}
	now := time.Now()
	for transaction := range slices.Chunk(payload[1:], transactionBytes) {
		digest := sha256.Sum256(transaction)
		compact.pool[shortID(digest[:])] = gossipedTransaction{transaction, now}
	}
	compact.assembleBlocks()
	return nil
}

func (compact *compactBlocks) relayCollected() {
	compact.mutex.Lock()
	payload := compact.collected
	compact.collected = nil
	compact.mutex.Unlock()
	for _, peer := range compact.host.Peers() {
		compact.host.Send(peer.ID, transactionGossipChannel, payload)
	}
	_ = compact.receiveTransactions(compact.host.ID(), payload) // It returns nil.
}

func (compact *compactBlocks) beginHeight() {
	if !compact.isProposer() {
		return
	}
	var encoded []byte
	for id, transaction := range compact.pool {
		if time.Since(transaction.receivedAt) >= maturity {
			encoded = append(encoded, id[:]...)
		}
	}
	compact.publishBlock(encoded)
	go compact.OnBlock(compact.getHeight(), chain.BlockID{}, encoded)
}

func (compact *compactBlocks) OnBlock(height int64, _ chain.BlockID, encoded []byte) {
	compact.mutex.Lock()
	defer compact.mutex.Unlock()
	compact.awaited[height] = encoded
	compact.assembleBlocks()
}

func (compact *compactBlocks) assembleBlocks() {
	for height, encoded := range compact.awaited {
		transactions := make([][]byte, 0, len(encoded)/shortIDBytes)
		for id := range slices.Chunk(encoded, shortIDBytes) {
			if transaction, found := compact.pool[shortID(id)]; found {
				transactions = append(transactions, transaction.encoded)
			}
		}
		if len(transactions) < len(encoded)/shortIDBytes {
			continue
		}
		delete(compact.awaited, height)
		for id := range slices.Chunk(encoded, shortIDBytes) {
			delete(compact.pool, shortID(id))
		}
		go compact.completeBlock(height, len(transactions))
	}
}
