//go:build integration

package promises_test

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	cmthttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

const (
	pollInterval   = 200 * time.Millisecond
	requestTimeout = 3 * time.Second
)

// endpoint is one node's RPC. A failed request is no answer, so the recorders drop errors.
type endpoint struct {
	name   string
	comet  *cmthttp.HTTP
	wallet *client.Client
	status *rpcclient.Client
}

// repeatUntilDone calls step, each time with requestTimeout, until ctx ends.
func repeatUntilDone(ctx context.Context, step func(context.Context)) {
	for ctx.Err() == nil {
		stepContext, cancel := context.WithTimeout(ctx, requestTimeout)
		step(stepContext)
		cancel()
		time.Sleep(pollInterval)
	}
}

func drawElement[Element any](elements []Element) Element { return elements[rand.IntN(len(elements))] }

// recordQueries reads a node's status, a balance, its new blocks and one of its old blocks in a loop.
func (record *record) recordQueries(ctx context.Context, node endpoint, accounts []*client.Key) {
	nextHeight := int64(1)
	repeatUntilDone(ctx, func(ctx context.Context) {
		record.recordBalance(ctx, node, drawElement(accounts).Address())
		start := time.Now()
		status, err := node.status.GetStatus(ctx)
		if err != nil || status.SyncInfo.LatestBlockHeight == 0 {
			return
		}
		info := status.SyncInfo
		record.update(func() {
			record.statuses = append(record.statuses, statusAnswer{
				interval{start, time.Now()}, node.name, info.LatestBlockHeight, info.LatestBlockTime, status.Liveness.Halted, info.CatchingUp,
			})
			record.commits = append(record.commits, commitAnswer{node.name, info.LatestBlockHeight, info.LatestBlockHash.String()})
		})
		for nextHeight = max(nextHeight, info.EarliestBlockHeight); nextHeight <= info.LatestBlockHeight && record.recordBlock(ctx, node, nextHeight); nextHeight++ {
			record.recordBlock(ctx, node, 1+rand.Int64N(nextHeight))
		}
	})
}

func (record *record) recordBalance(ctx context.Context, node endpoint, address client.Address) {
	start := time.Now()
	result, err := node.comet.ABCIQuery(ctx, "/account", address[:])
	if err != nil || result.Response.Code != 0 {
		return
	}
	answer := balanceAnswer{interval: interval{start, time.Now()}, node: node.name, height: result.Response.Height}
	// A value that does not decode leaves a zero account, which checkTransfers reports.
	_ = json.Unmarshal(result.Response.Value, &answer.account)
	record.update(func() { record.balances = append(record.balances, answer) })
}

func (record *record) recordBlock(ctx context.Context, node endpoint, height int64) (isAnswered bool) {
	block, blockErr := node.comet.Block(ctx, &height)
	commit, commitErr := node.comet.Commit(ctx, &height)
	results, resultsErr := node.comet.BlockResults(ctx, &height)
	validators, validatorsErr := node.comet.Validators(ctx, &height, nil, nil)
	if errors.Join(blockErr, commitErr, resultsErr, validatorsErr) != nil {
		return false
	}
	answer := blockAnswer{node: node.name, block: block.Block, commit: commit.Commit}
	answer.validators = cmttypes.NewValidatorSet(validators.Validators)
	for _, result := range results.TxsResults {
		answer.codes = append(answer.codes, result.Code)
	}
	record.update(func() { record.blocks = append(record.blocks, answer) })
	return true
}

// recordTransfers sends the transfers of sender one at a time, each through random nodes until one reports
// its commit. A forged copy precedes each transfer, and a replay of an earlier one follows it.
func (record *record) recordTransfers(ctx context.Context, nodes []endpoint, sender *client.Key, accounts []*client.Key) error {
	var committed [][]byte
	for ctx.Err() == nil {
		valid := transfer{sender: sender.Address(), recipient: drawElement(accounts).Address(), amount: 1 + rand.Uint64N(1000)}
		unsigned := client.NewTransfer(valid.recipient, valid.amount)
		unsigned.Nonce, unsigned.Fee = uint64(len(committed)), transferFee
		signed, err := sender.Sign(record.chainID, unsigned)
		if err != nil {
			return err
		}
		forged := slices.Clone(signed)
		forged[len(forged)-10] ^= 1
		record.update(func() {
			record.transfers[string(signed)], record.transfers[string(forged)] = valid, transfer{isInvalid: true}
		})
		record.submitTransfer(ctx, drawElement(nodes), forged)
		for ctx.Err() == nil && !record.submitTransfer(ctx, drawElement(nodes), signed) {
			time.Sleep(pollInterval)
		}
		committed = append(committed, signed)
		record.submitTransfer(ctx, drawElement(nodes), drawElement(committed))
	}
	return nil
}

func (record *record) submitTransfer(ctx context.Context, node endpoint, signed []byte) (isCommitted bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	receipt, err := node.wallet.Commit(ctx, signed)
	if rejection, isRejected := errors.AsType[*client.RejectionError](err); isRejected && rejection.IsFinal {
		record.update(func() {
			record.rejections = append(record.rejections, receiptAnswer{node.name, string(signed), rejection.Height})
		})
	}
	if err != nil {
		receipt, err = node.wallet.GetReceipt(ctx, cmttypes.Tx(signed).Hash())
	}
	if err == nil {
		record.update(func() {
			record.receipts = append(record.receipts, receiptAnswer{node.name, string(signed), receipt.Height})
		})
	}
	return err == nil
}

// getHeight returns the highest height in the recent status answers.
func (record *record) getHeight() (height int64) {
	record.update(func() {
		for _, status := range record.statuses[max(len(record.statuses)-100, 0):] {
			height = max(height, status.height)
		}
	})
	return height
}
