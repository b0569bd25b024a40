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

// recordStatuses has its own loop, so that slow answers to other queries leave no halt without samples.
func (r *record) recordStatuses(ctx context.Context, node endpoint) {
	repeatUntilDone(ctx, func(ctx context.Context) {
		start := time.Now()
		status, err := node.status.GetStatus(ctx)
		if err != nil || status.SyncInfo.LatestBlockHeight == 0 {
			return
		}
		info := status.SyncInfo
		r.update(func() {
			r.statuses = append(r.statuses, statusAnswer{
				interval{start, time.Now()}, node.name, info.LatestBlockHeight, info.LatestBlockTime, status.Liveness.Halted,
				info.CatchingUp,
			})
			r.commits = append(r.commits, commitAnswer{node.name, info.LatestBlockHeight, info.LatestBlockHash.String()})
		})
	})
}

// recordQueries reads a balance, a node's new blocks and one of its old blocks in a loop.
func (r *record) recordQueries(ctx context.Context, node endpoint, accounts []*client.Key) {
	nextHeight := int64(1)
	repeatUntilDone(ctx, func(ctx context.Context) {
		r.recordBalance(ctx, node, drawElement(accounts).Address())
		status, err := node.status.GetStatus(ctx)
		if err != nil {
			return
		}
		info := status.SyncInfo
		for nextHeight = max(nextHeight, info.EarliestBlockHeight); nextHeight <= info.LatestBlockHeight && r.recordBlock(ctx,
			node, nextHeight); nextHeight++ {
			r.recordBlock(ctx, node, 1+rand.Int64N(nextHeight))
		}
	})
}

func (r *record) recordBalance(ctx context.Context, node endpoint, address client.Address) {
	start := time.Now()
	result, err := node.comet.ABCIQuery(ctx, "/account", address[:])
	if err != nil || result.Response.Code != 0 {
		return
	}
	answer := balanceAnswer{interval: interval{start, time.Now()}, node: node.name, height: result.Response.Height}
	// A value that does not decode leaves a zero account, which checkTransfers reports.
	_ = json.Unmarshal(result.Response.Value, &answer.account)
	r.update(func() { r.balances = append(r.balances, answer) })
}

func (r *record) recordBlock(ctx context.Context, node endpoint, height int64) (isAnswered bool) {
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
	r.update(func() { r.blocks = append(r.blocks, answer) })
	return true
}

// recordTransfers sends the transfers of sender one at a time, each through random nodes until one reports
// its commit. A forged copy precedes each transfer, and a replay of an earlier one follows it.
func (r *record) recordTransfers(
	ctx context.Context, nodes []endpoint, sender *client.Key, accounts []*client.Key,
) error {
	var committed [][]byte
	for ctx.Err() == nil {
		valid := transfer{
			sender: sender.Address(), recipient: drawElement(accounts).Address(), amount: 1 + rand.Uint64N(1000),
		}
		unsigned := client.NewTransfer(valid.recipient, valid.amount)
		unsigned.Nonce, unsigned.Fee = uint64(len(committed)), transferFee
		signed, err := sender.Sign(r.chainID, unsigned)
		if err != nil {
			return err
		}
		forged := slices.Clone(signed)
		forged[len(forged)-10] ^= 1
		r.update(func() {
			r.transfers[string(signed)], r.transfers[string(forged)] = valid, transfer{isInvalid: true}
		})
		r.submitTransfer(ctx, drawElement(nodes), forged)
		for ctx.Err() == nil && !r.submitTransfer(ctx, drawElement(nodes), signed) {
			time.Sleep(pollInterval)
		}
		committed = append(committed, signed)
		r.submitTransfer(ctx, drawElement(nodes), drawElement(committed))
	}
	return nil
}

func (r *record) submitTransfer(ctx context.Context, node endpoint, signed []byte) (isCommitted bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	receipt, err := node.wallet.Commit(ctx, signed)
	if rejection, isRejected := errors.AsType[*client.RejectionError](err); isRejected && rejection.IsFinal {
		r.update(func() {
			r.rejections = append(r.rejections, receiptAnswer{node.name, string(signed), rejection.Height})
		})
	}
	if err != nil {
		receipt, err = node.wallet.GetReceipt(ctx, cmttypes.Tx(signed).Hash())
	}
	if err == nil {
		r.update(func() {
			r.receipts = append(r.receipts, receiptAnswer{node.name, string(signed), receipt.Height})
		})
	}
	return err == nil
}

// getHeight returns the highest height in the recent status answers.
func (r *record) getHeight() (height int64) {
	r.update(func() {
		for _, status := range r.statuses[max(len(r.statuses)-100, 0):] {
			height = max(height, status.height)
		}
	})
	return height
}
