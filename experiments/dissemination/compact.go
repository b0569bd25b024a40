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

func (n *node) newCompactBlocks(ctx context.Context) design {
	compact := &compactBlocks{node: n, pool: map[shortID]gossipedTransaction{}, awaited: map[int64][]byte{}}
	n.startGossip(ctx, compact)
	n.host.Register(transactionGossipChannel, experimentLimits, compact.receiveTransactions)
	go n.generateLoad(ctx, compact.submitTransactions)
	return compact
}

func (b *compactBlocks) submitTransactions(transactions [][]byte) {
	verifyTransactions(transactions)
	relays, payload := b.host.Relays(), append([]byte{kindSubmitted}, slices.Concat(transactions...)...)
	if !b.host.Send(relays[rand.IntN(len(relays))], transactionGossipChannel, payload) {
		_ = b.receiveTransactions(b.host.ID(), payload) // It returns nil.
	}
}

func (b *compactBlocks) receiveTransactions(_ p2p.ID, payload []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if payload[0] == kindSubmitted {
		if b.collected == nil {
			b.collected = []byte{kindRelayed}
			time.AfterFunc(relayInterval, b.relayCollected)
		}
		b.collected = append(b.collected, payload[1:]...)
		return nil
	}
	now := time.Now()
	for transaction := range slices.Chunk(payload[1:], transactionBytes) {
		digest := sha256.Sum256(transaction)
		b.pool[shortID(digest[:])] = gossipedTransaction{transaction, now}
	}
	b.assembleBlocks()
	return nil
}

func (b *compactBlocks) relayCollected() {
	b.mutex.Lock()
	payload := b.collected
	b.collected = nil
	b.mutex.Unlock()
	for _, peer := range b.host.Peers() {
		b.host.Send(peer.ID, transactionGossipChannel, payload)
	}
	_ = b.receiveTransactions(b.host.ID(), payload) // It returns nil.
}

func (b *compactBlocks) beginHeight() {
	if !b.isProposer() {
		return
	}
	var encoded []byte
	for id, transaction := range b.pool {
		if time.Since(transaction.receivedAt) >= maturity {
			encoded = append(encoded, id[:]...)
		}
	}
	b.publishBlock(encoded)
	go b.OnBlock(b.getHeight(), chain.BlockID{}, encoded)
}

func (b *compactBlocks) OnBlock(height int64, _ chain.BlockID, encoded []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.awaited[height] = encoded
	b.assembleBlocks()
}

func (b *compactBlocks) assembleBlocks() {
	for height, encoded := range b.awaited {
		transactions := make([][]byte, 0, len(encoded)/shortIDBytes)
		for id := range slices.Chunk(encoded, shortIDBytes) {
			if transaction, found := b.pool[shortID(id)]; found {
				transactions = append(transactions, transaction.encoded)
			}
		}
		if len(transactions) < len(encoded)/shortIDBytes {
			continue
		}
		delete(b.awaited, height)
		for id := range slices.Chunk(encoded, shortIDBytes) {
			delete(b.pool, shortID(id))
		}
		go b.completeBlock(height, len(transactions))
	}
}
