package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// MaxNodesPerKey bounds the connections that are subscribed to one key.
const MaxNodesPerKey = 32

var (
	errNotSubscribed  = errors.New("connection is not subscribed")
	errUnpinned       = errors.New("chain has no trust root")
	errForeignGenesis = errors.New("genesis differs from the trust root")
)

// ConnectionID names an authenticated connection of a node. IDs are never reused.
type ConnectionID uint64

// subscription ties a connection to one key.
type subscription struct {
	connection ConnectionID
	key        *keyState
	// isNode is false for a client that follows no chain, such as a probe.
	isNode, isStandby bool
	report            *protocol.Report
	// node is nil unless isNode is set.
	node *chainNode
	// height is that of the node's last request or report.
	height int64
	// progress restarts with each report of a halt or of the halt height.
	progress requestProgress
}

// HandleNodeFrame is VerifyNodeFrame followed by HandleVerifiedFrame.
func (r *Replica) HandleNodeFrame(now time.Duration, connection ConnectionID, frame *protocol.NodeFrame) {
	r.HandleVerifiedFrame(now, connection, r.VerifyNodeFrame(now, frame))
}

// HandleVerifiedFrame handles a frame from a connection that is authorized for the frame's key.
func (r *Replica) HandleVerifiedFrame(now time.Duration, connection ConnectionID, verified VerifiedFrame) {
	r.now = now
	frame := verified.frame
	node, err := r.getSubscription(connection, frame)
	if err == nil {
		err = r.applyProofs(node.key, &verified)
	}
	if err != nil {
		r.sendError(connection, frame.Key, err)
		return
	}
	if frame.Control != nil {
		verified.addError(r.handleNodeControl(node, &verified))
	}
	if verified.neededHeight != 0 {
		r.sendControl(connection, frame.Key,
			protocol.ReplicaControl{NeedsHeight: verified.neededHeight, NeedsFullProof: verified.needsFullProof})
	}
	if verified.err != nil {
		r.sendControl(connection, frame.Key,
			protocol.ReplicaControl{Error: verified.err.Error(), TrustedHeight: verified.trustedHeight})
	}
	for index := range frame.Requests {
		node.height = frame.Requests[index].Height
		node.progress.observeRequest(node.height)
		r.handleRequest(node, &frame.Requests[index])
	}
}

// applyProofs returns an error if the trust root has come to exclude them since they were verified.
func (r *Replica) applyProofs(key *keyState, verified *VerifiedFrame) error {
	for _, height := range verified.heights {
		if err := r.checkGenesis(key, height.GenesisHash()); err != nil {
			return err
		}
		r.setTrustError(key, nil)
	}
	if errors.Is(verified.err, proof.ErrUntrusted) {
		r.setTrustError(key, verified.err)
	}
	if verified.reachedRoot != nil {
		r.raiseTrustRoot(key.chain, *verified.reachedRoot)
	}
	r.applyProgress(key.chain, verified)
	if storage, isStorage := verified.evidence.(safety.StorageProven); isStorage {
		storage.SignAsValidator = key.signer
		verified.evidence = storage
	}
	if verified.evidence != nil {
		verified.addError(r.apply(key, verified.evidence))
	}
	return nil
}

// checkGenesis refuses a second chain with the key's chain ID. Sign bytes hold only the ID, so votes on it would be
// double votes on the first.
func (r *Replica) checkGenesis(key *keyState, genesisHash chain.Hash) error {
	if !key.chain.IsForeign(genesisHash) {
		return nil
	}
	r.setTrustError(key, fmt.Errorf("%w: the node has genesis hash %v, but the signer has %v for chain %q",
		errForeignGenesis, genesisHash, key.chain.GetGenesisHash(), key.ChainID))
	return key.trustError
}

func (r *Replica) setTrustError(key *keyState, err error) {
	if (err == nil) != (key.trustError == nil) {
		r.announceStatus(key)
	}
	key.trustError = err
}

// CloseConnection forgets a connection. Replies to it may still appear in the output.
func (r *Replica) CloseConnection(connection ConnectionID) {
	for _, node := range r.connections[connection] {
		node.key.nodes = slices.DeleteFunc(node.key.nodes, node.isSame)
		if node.node != nil {
			r.removeChainNode(node.key.chain, node.node)
		}
	}
	delete(r.connections, connection)
}

func (r *Replica) getSubscription(connection ConnectionID, frame *protocol.NodeFrame) (*subscription, error) {
	key := r.findKey(frame.Key)
	if key == nil {
		return nil, fmt.Errorf("unknown key %v: check the public key and the chain ID", frame.Key)
	}
	hasHello := frame.Control != nil && frame.Control.Hello != nil
	for _, node := range key.nodes {
		if node.connection == connection {
			if hasHello {
				r.announceStatus(key)
			}
			return node, nil
		}
	}
	if !hasHello {
		return nil, fmt.Errorf("%w: it has sent no hello for key %v", errNotSubscribed, frame.Key)
	}
	return r.subscribeNode(connection, key, frame.Control.Hello)
}

func (r *Replica) subscribeNode(connection ConnectionID, key *keyState, hello *protocol.Hello) (*subscription, error) {
	if len(key.nodes) == MaxNodesPerKey {
		return nil, fmt.Errorf("key %v has %d connections, which is the limit", key.id, MaxNodesPerKey)
	}
	node := &subscription{connection: connection, key: key, isNode: !hello.GenesisHash.IsZero(), isStandby: hello.Standby}
	if node.isNode {
		if key.Stock {
			return nil, fmt.Errorf("key %v is for a stock CometBFT node", key.id)
		}
		if err := r.checkGenesis(key, hello.GenesisHash); err != nil {
			return nil, err
		}
		r.addChainNode(node)
	}
	key.nodes = append(key.nodes, node)
	r.connections[connection] = append(r.connections[connection], node)
	r.announceStatus(key)
	return node, nil
}

// unsubscribeNode ends one subscription of a connection that stays open.
func (r *Replica) unsubscribeNode(node *subscription) {
	node.key.nodes = slices.DeleteFunc(node.key.nodes, node.isSame)
	if shared := node.node; shared != nil && len(shared.subscriptions) == 1 {
		r.removeChainNode(node.key.chain, shared)
	} else if shared != nil {
		shared.subscriptions = slices.DeleteFunc(shared.subscriptions, node.isSame)
	}
	r.connections[node.connection] = slices.DeleteFunc(r.connections[node.connection], node.isSame)
	if len(r.connections[node.connection]) == 0 {
		delete(r.connections, node.connection)
	}
}

func (s *subscription) isSame(other *subscription) bool { return s == other }

func (s *subscription) reportsHalt() bool {
	return s.report != nil && s.report.Halted && !s.report.MayBeSlow
}

func (r *Replica) handleNodeControl(node *subscription, verified *VerifiedFrame) error {
	key, control := node.key, verified.frame.Control
	if control.Read != nil {
		defer r.handleRead(node, control.Read)
	}
	if !node.isNode {
		return nil
	}
	if report := control.Report; report != nil {
		wasAtHaltHeight := node.report != nil && node.report.IsAtHaltHeight
		node.report, node.height, key.reportTime = report, report.Height, r.now
		key.updatePlannedStop(report, wasAtHaltHeight)
		if node.hasStopped() {
			node.progress = requestProgress{}
		}
		if node.reportsHalt() && !report.MayBeIsolated {
			key.haltHeight = report.Height
		}
		key.chain.reportedHeight = max(key.chain.reportedHeight, report.Height)
		key.relayedReport = nil
		r.announceStatus(key)
	}
	if control.Skipped != nil {
		r.addSkipped(key, *control.Skipped)
	}
	if control.Missed != nil {
		key.addMissed(*control.Missed)
	}
	if node.report != nil && node.report.Height > key.chain.GetProvenHeight() && len(verified.frame.HeightProofs) == 0 &&
		(control.Report != nil || control.SignClaim != nil || control.Command != nil) {
		verified.neededHeight = node.report.Height
	}
	errs := []error{r.handleCloneControl(node, control)}
	if control.Veto != nil {
		errs = append(errs, r.apply(key, safety.VetoReceived{Veto: *control.Veto}))
	}
	if verified.command != nil {
		errs = append(errs, r.runHandoverCommand(key, verified.command))
	}
	if verified.read != nil {
		r.handleChallenge(node, control.Challenge, verified.read)
	}
	if control.SignGrant != nil {
		r.signGrantRequest(node, *control.SignGrant)
	}
	if control.SignClaim != nil {
		errs = append(errs, r.signOwnClaim(node, control.SignClaim, verified.cosignerCount))
	}
	return errors.Join(errs...)
}

// handleRead answers with the state as it is now, once that is durable.
func (r *Replica) handleRead(node *subscription, read *protocol.Read) {
	frame := r.newStatusFrame(node, r.buildKeyStatus(node.key))
	frame.Control.ReadID = read.ID
	if read.Votes {
		frame.Certificates = slices.DeleteFunc(
			node.key.chain.listCertificates(),
			func(certificate protocol.Certificate) bool {
				return !certificate.IsAbove(read.KnownRanks[certificate.Kind])
			},
		)
		r.returnIssued(node, read.KnownVotes)
	}
	r.runWhenDurable(func() { r.sendFrame(node.connection, frame) })
}

// announceStatus sends the key's status to its nodes at the next Flush.
func (r *Replica) announceStatus(key *keyState) {
	if !key.isChanged {
		key.isChanged = true
		r.changedKeys = append(r.changedKeys, key)
	}
}

func (r *Replica) announceAllStatuses() {
	for _, key := range r.activeKeys {
		r.announceStatus(key)
	}
}

func (r *Replica) pushStatuses() {
	for _, key := range r.changedKeys {
		key.isChanged = false
		if len(key.nodes) == 0 {
			continue
		}
		status := r.buildKeyStatus(key)
		for _, node := range key.nodes {
			r.sendFrame(node.connection, r.newStatusFrame(node, status))
		}
	}
	r.changedKeys = r.changedKeys[:0]
}

func (r *Replica) newStatusFrame(node *subscription, status *protocol.KeyStatus) *protocol.ReplicaFrame {
	r.statusVersion++
	control := &protocol.ReplicaControl{Status: status, StatusVersion: r.statusVersion, Upload: getUploadPolicy(node)}
	return &protocol.ReplicaFrame{Key: node.key.id, Control: control}
}

func (r *Replica) sendFrame(connection ConnectionID, frame *protocol.ReplicaFrame) {
	r.output.Replies = append(r.output.Replies, Reply{Connection: connection, frame: frame})
}

func (r *Replica) sendControl(connection ConnectionID, key protocol.KeyID, control protocol.ReplicaControl) {
	r.sendFrame(connection, &protocol.ReplicaFrame{Key: key, Control: &control})
}

func (r *Replica) sendError(connection ConnectionID, key protocol.KeyID, err error) {
	needsHello := errors.Is(err, errNotSubscribed)
	r.sendControl(connection, key, protocol.ReplicaControl{Error: err.Error(), NeedsHello: needsHello})
}
