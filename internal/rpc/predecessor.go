package rpc

import (
	"errors"
	"io/fs"

	cmttypes "github.com/cometbft/cometbft/types"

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

// listEarlierMetas returns those from maxHeight down to minHeight, until loadEarlierHeader has none.
func (s *Server) listEarlierMetas(minHeight, maxHeight int64) (metas []*cmttypes.BlockMeta, err error) {
	for height := maxHeight; height >= minHeight; height-- {
		header, err := s.loadEarlierHeader(new(jsonrpc.Integer(height)))
		if header == nil || err != nil {
			return metas, err
		}
		metas = append(metas, header.Meta)
	}
	return metas, nil
}
