package rpc

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

const (
	defaultPageSize = 30
	maxPageSize     = 100
)

type (
	noParams     struct{}
	heightParams struct {
		Height *jsonrpc.Integer `json:"height"`
	}
)

// resolveHeight applies CometBFT's rules. Its light client matches the text of these errors. The default
// is lookahead above the latest block.
func (s *Server) resolveHeight(requested *jsonrpc.Integer, lookahead int64) (int64, error) {
	if requested == nil {
		if err := s.checkCaughtUp(); err != nil {
			return 0, err
		}
	}
	latest := s.getLatestHeight() + lookahead
	height := latest
	if requested != nil {
		height = int64(*requested)
	}
	switch base := s.backend.Store.Base(); {
	case requested == nil && latest == 0:
		return 0, fmt.Errorf("height 1 must be less than or equal to the current blockchain height %d", latest)
	case height <= 0:
		return 0, fmt.Errorf("height must be greater than 0, but got %d", height)
	case height > latest:
		return 0, s.explainMissingHeight(
			fmt.Errorf("height %d must be less than or equal to the current blockchain height %d", height, latest))
	case height < base:
		return 0, fmt.Errorf("height %d is not available, lowest height is %d", height, base)
	}
	return height, nil
}

// explainMissingHeight makes cause a server error if another node may hold the height.
func (s *Server) explainMissingHeight(cause error) error {
	if stale, isStale := errors.AsType[*jsonrpc.Error](s.checkCaughtUp()); isStale {
		return jsonrpc.NewServerError("%v: %s", cause, stale.Data)
	}
	return cause
}

func resolvePageSize(requested jsonrpc.Integer) int {
	if requested < 1 {
		return defaultPageSize
	}
	return int(min(requested, maxPageSize))
}

// checkPage accepts page 1 of no items.
func checkPage(itemCount int, page *jsonrpc.Integer, pageSize int) error {
	pageCount := max(1, (itemCount+pageSize-1)/pageSize)
	if page != nil && (*page < 1 || *page > jsonrpc.Integer(pageCount)) {
		return fmt.Errorf("page should be within [1, %d] range, given %d", pageCount, *page)
	}
	return nil
}

// getPageOffset is meaningful only for a page that checkPage accepts.
func getPageOffset(page *jsonrpc.Integer, pageSize int) int {
	if page == nil {
		return 0
	}
	return int(*page-1) * pageSize
}

func selectPage[Item any](items []Item, page *jsonrpc.Integer, perPage jsonrpc.Integer) ([]Item, error) {
	pageSize := resolvePageSize(perPage)
	if err := checkPage(len(items), page, pageSize); err != nil {
		return nil, err
	}
	start := getPageOffset(page, pageSize)
	return items[start:min(start+pageSize, len(items))], nil
}
