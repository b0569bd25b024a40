package rpcclient

import (
	"context"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
)

// BroadcastAndWait calls broadcast_tx_commit.
func (c *Client) BroadcastAndWait(ctx context.Context, transaction []byte) (*coretypes.ResultBroadcastTxCommit, error) {
	return callMethod[coretypes.ResultBroadcastTxCommit](ctx, c, "broadcast_tx_commit", map[string]any{"tx": transaction})
}
