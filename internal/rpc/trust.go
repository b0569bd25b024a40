package rpc

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

// nodeMethods describe the node itself, as opposed to the chain.
var nodeMethods = []string{
	"health", "status", "net_info", "genesis", "genesis_chunked", "consensus_state", "num_unconfirmed_txs",
	"dump_consensus_state", "signing_history",
}

// requireTrustedChain makes all other methods refuse while the node's blocks may be those of a false chain.
func (s *Server) requireTrustedChain(methods map[string]jsonrpc.Method) map[string]jsonrpc.Method {
	checkTrust := func() error {
		if problem := s.backend.GetTrustProblem(); problem != "" {
			return jsonrpc.NewServerError("%s; retry later or ask another node", problem)
		}
		return nil
	}
	for name, method := range methods {
		if s.backend.GetTrustProblem != nil && !slices.Contains(nodeMethods, name) {
			methods[name] = method.WithPrecondition(checkTrust)
		}
	}
	return methods
}
