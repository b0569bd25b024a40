package rpc

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

// unexecutedBlock is a block that the network has committed, and that the application has refused to execute.
type unexecutedBlock struct {
	*chain.Block
	commit *chain.VoteGroup
}

// NotifyRefusedBlock shows the block after the published one in status, block, header and commit, as CometBFT does
// at an upgrade height. Cosmovisor waits for that. The block has no results and no state, so the node is catching up.
func (s *Server) NotifyRefusedBlock(block *chain.Block, commit *chain.VoteGroup) {
	s.unexecuted.Store(&unexecutedBlock{block, commit})
}

// findUnexecutedBlock returns nil unless height is that of NotifyRefusedBlock.
func (s *Server) findUnexecutedBlock(height *jsonrpc.Integer) *unexecutedBlock {
	if block := s.unexecuted.Load(); block != nil && height != nil && int64(*height) == block.Header.Height {
		return block
	}
	return nil
}
