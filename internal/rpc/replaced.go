package rpc

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

// describeReplaced takes a verified transaction of the built-in application whose nonce is used, and that no searched
// block holds. It has failed only if the transaction that used the nonce has not executed the same operation.
func (s *Server) describeReplaced(
	call *jsonrpc.Call, signed []byte, searched searchResult,
) (status rpcclient.OutcomeStatus, log string, err error) {
	used, err := s.searchNonceUse(call, signed)
	switch {
	case err != nil:
		return "", "", err
	case used.view == nil && searched.firstHeight == 1 && s.backend.Store.Base() == 1:
		return rpcclient.StatusUnknown, "its nonce is used in the genesis state, so it may have executed as a launch " +
			"entry or on an earlier chain", nil
	case used.view == nil:
		return rpcclient.StatusUnknown, fmt.Sprintf("its nonce was used before %s, possibly by an equal operation; ask a "+
			"node that has the earlier blocks", searched.formatHeights()), nil
	}
	location := fmt.Sprintf("%v at height %d", used.view.getHashes()[used.index], used.view.Header.Height)
	if !used.isFailure() && transaction.IsSameOperation(signed, used.view.Transactions[used.index]) {
		return rpcclient.StatusSuperseded, fmt.Sprintf("%v: %s", rpcclient.ErrSuperseded, location), nil
	}
	return rpcclient.StatusFailed, "another transaction used its nonce: " + location, nil
}

// checkReplacedIsFailed precedes the code of a used nonce in a broadcast's result, which clients take for a failure.
func (s *Server) checkReplacedIsFailed(call *jsonrpc.Call, signed []byte, searched searchResult) error {
	status, log, err := s.describeReplaced(call, signed, searched)
	if err != nil || status == rpcclient.StatusFailed {
		return err
	}
	return errors.New(log)
}

// searchNonceUse locates the last final result with the sender and nonce of signed. Under rules version 1, an earlier
// one may have left the nonce unused.
func (s *Server) searchNonceUse(call *jsonrpc.Call, signed []byte) (used searchResult, err error) {
	nonceHash, _ := transaction.HashNonce(signed)
	_, err = s.backend.Store.FindLastNonceUse(call, nonceHash, func(height int64) (bool, error) {
		view, err := s.blocks.loadBlock(height)
		if err != nil {
			return false, err
		}
		for index, candidate := range view.Transactions {
			if hash, _ := transaction.HashNonce(candidate); hash == nonceHash && view.isFinal(index) {
				used = searchResult{view: view, index: index}
			}
		}
		return used.view == view, nil
	})
	return used, err
}
