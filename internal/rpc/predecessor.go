package rpc

import (
	"errors"
	"io/fs"

	"github.com/haltsafe/haltsafe/internal/predecessor"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

// loadEarlierHeader returns nil unless height precedes the first block, and the node has that header of the chain that
// it has taken over.
func (s *Server) loadEarlierHeader(height *jsonrpc.Integer) (*predecessor.Header, error) {
	genesis := s.backend.Genesis
	if genesis.Predecessor == nil || height == nil || int64(*height) >= genesis.InitialHeight {
		return nil, nil
	}
	header, err := predecessor.LoadHeader(s.backend.EarlierHeadersDirectory, int64(*height))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return header, err
}
