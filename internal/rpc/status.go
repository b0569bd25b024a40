package rpc

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtp2p "github.com/cometbft/cometbft/p2p"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmtversion "github.com/cometbft/cometbft/version"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/store"
)

// compatibleVersion is reported as the node's version, from which clients choose their dialect.
const compatibleVersion = "0.38.27+haltsafe"

func (s *Server) getHealth(*jsonrpc.Call, noParams) (coretypes.ResultHealth, error) {
	return coretypes.ResultHealth{}, nil
}

func (s *Server) getStatus(*jsonrpc.Call, noParams) (*rpcclient.Status, error) {
	node, status := s.backend.Node, s.readStatus()
	state := status.State
	result := &rpcclient.Status{
		NodeInfo: describeNode(state.ChainID, node.ID, node.PeerAddress, node.Moniker),
		SyncInfo: coretypes.SyncInfo{
			LatestBlockHeight: state.Height,
			LatestBlockTime:   state.LastBlockID.Timestamp(), EarliestBlockTime: state.LastBlockID.Timestamp(),
			CatchingUp: status.IsCatchingUp,
		},
		HaltsafeVersion: node.Version, PeerID: node.ID,
		RulesVersion: int32(state.Rules), RulesHeight: state.RulesHeight, Problems: status.Problems,
		Liveness: s.describeLiveness(status),
		Signer:   s.describeSigner(state.Validators),
	}
	// The store has no block at genesis or after a snapshot restore. CosmJS cannot connect if either hash is empty.
	result.SyncInfo.LatestBlockHash, result.SyncInfo.LatestAppHash = state.LastBlockID.Hash[:], new(chain.Hash)[:]
	latest, latestErr := s.blocks.loadMeta(state.Height)
	if latestErr == nil {
		result.SyncInfo.LatestAppHash, result.NodeInfo.ProtocolVersion.App = latest.Header.AppHash, latest.Header.Version.App
	}
	if block := s.unexecuted.Load(); block != nil {
		info, id := &result.SyncInfo, block.commit.Block
		info.LatestBlockHeight, info.LatestBlockTime = block.Header.Height, block.Header.Time
		info.LatestBlockHash, info.LatestAppHash, info.CatchingUp = id.Hash[:], block.Header.AppHash, true
		result.Problems = append(result.Problems, fmt.Sprintf(
			"the application has refused to execute block %d; upgrade or restart it", block.Header.Height))
	}
	earliestHeight := s.backend.Store.Base()
	if gaps := s.backend.Store.ListDamage(); len(gaps) > 0 && gaps[0].FirstHeight <= earliestHeight {
		earliestHeight = gaps[0].LastHeight + 1
	}
	earliest, earliestErr := s.blocks.loadMeta(earliestHeight)
	if earliestErr == nil {
		result.SyncInfo.EarliestBlockHash, result.SyncInfo.EarliestAppHash = earliest.ID.Hash[:], earliest.Header.AppHash
		result.SyncInfo.EarliestBlockHeight, result.SyncInfo.EarliestBlockTime = earliest.Header.Height, earliest.Header.Time
	}
	for _, err := range []error{latestErr, earliestErr} {
		if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	// Clients require a key, so a node without one reports the all-zero key.
	publicKey := s.getMainKey(state.Validators)
	address := publicKey.Address()
	result.ValidatorInfo = coretypes.ValidatorInfo{Address: address[:], PubKey: cmted25519.PubKey(publicKey[:])}
	if index, found := state.Validators.IndexOf(address); found {
		result.ValidatorInfo.VotingPower = state.Validators.At(index).Power
	}
	return result, nil
}

// describeNode shortens id, a p2p.ID in hexadecimal, to the length that CometBFT's clients require.
func describeNode(chainID, id, address, moniker string) cmtp2p.DefaultNodeInfo {
	return cmtp2p.DefaultNodeInfo{
		ProtocolVersion: cmtp2p.ProtocolVersion{P2P: cmtversion.P2PProtocol, Block: cmtversion.BlockProtocol},
		DefaultNodeID:   cmtp2p.ID(id[:2*cmtp2p.IDByteLength]),
		ListenAddr:      address,
		Network:         chainID,
		Version:         compatibleVersion,
		Moniker:         moniker,
		Other:           cmtp2p.DefaultNodeInfoOther{TxIndex: "on"},
	}
}

func (s *Server) describeLiveness(status Status) rpcclient.Liveness {
	validators := status.State.Validators
	isLate := status.SinceCommit > core.GetHaltTimeout(status.State.Params.BlockInterval())
	liveness := rpcclient.Liveness{
		Slow:               isLate && !status.IsHalted && !status.IsCatchingUp,
		Halted:             status.IsHalted,
		MayBeIsolated:      status.MayBeIsolated,
		MayLackBlock:       status.MayLackBlock,
		AtHaltHeight:       status.IsAtHaltHeight,
		Height:             status.State.Height,
		Round:              status.Round,
		SecondsSinceCommit: float64(status.SinceCommit.Milliseconds()) / 1000,
		ReachablePower: validators.SumPower(
			status.Reachable,
		),
		TotalPower:     validators.TotalPower(),
		QuorumPower:    2*validators.TotalPower()/3 + 1,
		ValidatorCount: int32(validators.Len()),
		Missing:        []rpcclient.Validator{},
	}
	for index := range validators.Len() {
		if status.Reachable != nil && !status.Reachable.Has(index) {
			liveness.Missing = append(liveness.Missing, s.describeValidator(validators.At(index)))
		} else if status.IsHalted && status.Reachable.Has(index) && !status.ReadySigners.Has(index) {
			liveness.NotVoting = append(liveness.NotVoting, s.describeValidator(validators.At(index)))
		}
	}
	return liveness
}

func (s *Server) describeValidator(validator chain.Validator) rpcclient.Validator {
	return rpcclient.Validator{
		Address:     validator.Address.String(),
		Name:        s.validatorNames[validator.Address],
		VotingPower: validator.Power,
	}
}

// getMainKey returns the node's key with the most power, or the zero key.
func (s *Server) getMainKey(validators *chain.ValidatorSet) (main chain.PublicKey) {
	highestPower := int64(-1)
	for _, key := range s.backend.ListKeys() {
		if power := validators.GetPower(key.Address()); power > highestPower {
			main, highestPower = key, power
		}
	}
	return main
}

func (s *Server) describeSigner(validators *chain.ValidatorSet) *rpcclient.Signer {
	status := s.backend.GetSignerStatus()
	if status == nil {
		return nil
	}
	signer := &rpcclient.Signer{Replicas: status.Replicas, Refused: status.Refused, Unanswered: status.Unanswered}
	for _, key := range status.Keys {
		address := key.PublicKey.Address()
		validator := s.describeValidator(chain.Validator{Address: address, Power: validators.GetPower(address)})
		signer.Keys = append(signer.Keys, rpcclient.SignerKey{Validator: validator, Problem: key.Problem})
	}
	if sorted := slices.Sorted(slices.Values(status.Latencies)); len(sorted) > 0 {
		getPercentileMs := func(percent int) float64 {
			return float64(sorted[(len(sorted)*percent+99)/100-1].Microseconds()) / 1000
		}
		signer.LatencyMs = &rpcclient.Latency{
			P50:         getPercentileMs(50),
			P99:         getPercentileMs(99),
			Max:         getPercentileMs(100),
			SampleCount: int32(len(sorted)),
		}
	}
	return signer
}

// checkLiveness returns an error that explains a halt.
func (s *Server) checkLiveness() error {
	if !s.readProgress().IsHalted {
		return nil
	}
	status := s.readStatus()
	if status.IsAtHaltHeight {
		return fmt.Errorf("node has stopped at its halt_height %d", status.State.Height)
	}
	liveness, alternative := s.describeLiveness(status), ""
	if status.MayBeIsolated {
		alternative = ", or this node is isolated"
	}
	return fmt.Errorf("chain is halted at height %d%s: no commit for %v, reachable voting power is %d of %d and a "+
		"commit needs %d", liveness.Height, alternative, status.SinceCommit.Round(time.Second),
		liveness.ReachablePower, liveness.TotalPower, liveness.QuorumPower)
}

// handleReadiness fails unless the node follows a live chain.
func (s *Server) handleReadiness(writer http.ResponseWriter, _ *http.Request) {
	err := s.checkLiveness()
	if s.readProgress().IsCatchingUp {
		err = fmt.Errorf("node is catching up at height %d", s.getLatestHeight())
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

func (s *Server) getNetworkInfo(*jsonrpc.Call, noParams) (*coretypes.ResultNetInfo, error) {
	peers, chainID := s.backend.GetPeers(), s.backend.Genesis.ChainID
	result := &coretypes.ResultNetInfo{
		Listening: true, Listeners: []string{fmt.Sprintf("Listener(@%s)", s.backend.Node.PeerAddress)},
		NPeers: len(peers), Peers: make([]coretypes.Peer, len(peers)),
	}
	for index, peer := range peers {
		host, _, _ := net.SplitHostPort(peer.Address)
		result.Peers[index] = coretypes.Peer{
			NodeInfo: describeNode(
				chainID,
				peer.ID.String(),
				peer.Address,
				peer.Moniker,
			),
			IsOutbound:       peer.Outbound,
			RemoteIP:         host,
			ConnectionStatus: cmtp2p.ConnectionStatus{Duration: time.Since(peer.ConnectedAt)},
		}
	}
	return result, nil
}
