package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// MaxNodesPerKey bounds the connections that are attached to one key.
	MaxNodesPerKey = 32
	// uploaderCount is the number of nodes per chain that upload certificates unasked.
	uploaderCount = 4
)

// ConnectionID names an authenticated connection of a node. IDs are never reused.
type ConnectionID uint64

// attachment ties a connection to one key.
type attachment struct {
	connection ConnectionID
	key        *keyState
	// isNode is false for a client that follows no chain, such as a benchmark.
	isNode, isStandby bool
	report            *protocol.Report
}

// HandleNodeFrame handles a frame from a connection that is authorized for frame.Key.
func (replica *Replica) HandleNodeFrame(now time.Duration, connection ConnectionID, frame *protocol.NodeFrame) {
	replica.now = now
	node, err := replica.getAttachment(connection, frame)
	if err != nil {
		replica.sendError(connection, frame.Key, err)
		return
	}
	state := node.key.chain
	for _, proof := range frame.Progress {
		err = errors.Join(err, state.applyProgressProof(proof))
	}
	for _, certificate := range frame.Certificates {
		if !node.key.Stock && !state.isFarFuture(certificate.Height, certificate.Round) {
			replica.storeCertificate(state, certificate)
		}
	}
	if frame.Control != nil {
		err = errors.Join(err, replica.handleNodeControl(node, frame.Control))
	}
	if err != nil {
		replica.sendError(connection, frame.Key, err)
	}
	for index := range frame.Requests {
		replica.handleRequest(node, &frame.Requests[index])
	}
}

// CloseConnection forgets a connection. Replies to it may still appear in the output.
func (replica *Replica) CloseConnection(connection ConnectionID) {
	for _, node := range slices.Clone(replica.connections[connection]) {
		replica.detachNode(node)
	}
}

func (replica *Replica) getAttachment(connection ConnectionID, frame *protocol.NodeFrame) (*attachment, error) {
	key := replica.findKey(frame.Key)
	if key == nil {
		return nil, fmt.Errorf("unknown key %v: check the public key and the chain ID", frame.Key)
	}
	hasHello := frame.Control != nil && frame.Control.Hello != nil
	for _, node := range key.nodes {
		if node.connection == connection {
			if hasHello {
				replica.announceStatus(key)
			}
			return node, nil
		}
	}
	if !hasHello {
		return nil, fmt.Errorf("connection has sent no hello for key %v", frame.Key)
	}
	return replica.attachNode(connection, key, frame.Control.Hello)
}

func (replica *Replica) attachNode(connection ConnectionID, key *keyState, hello *protocol.Hello) (*attachment, error) {
	if len(key.nodes) == MaxNodesPerKey {
		return nil, fmt.Errorf("key %v has %d connections, which is the limit", key.id, MaxNodesPerKey)
	}
	node := &attachment{connection: connection, key: key, isNode: !hello.GenesisHash.IsZero(), isStandby: hello.Standby}
	if node.isNode {
		if err := replica.bindGenesis(key, hello.GenesisHash); err != nil {
			return nil, err
		}
		key.chain.nodes = append(key.chain.nodes, node)
		replica.announceUploaders(key.chain)
	}
	key.nodes = append(key.nodes, node)
	replica.connections[connection] = append(replica.connections[connection], node)
	replica.announceStatus(key)
	return node, nil
}

// bindGenesis ties the key to the first chain that uses it. Sign bytes hold only the chain ID, so
// votes on a second chain with that ID would be double votes on the first.
func (replica *Replica) bindGenesis(key *keyState, genesisHash chain.Hash) error {
	isUnused := key.Mark.Height == 0 && key.claims.Latest == nil && !slices.ContainsFunc(key.nodes, func(node *attachment) bool { return node.isNode })
	switch {
	case key.Stock:
		return fmt.Errorf("key %v is for a stock CometBFT node", key.id)
	case key.genesisHash == genesisHash:
	case key.genesisHash.IsZero() || isUnused:
		key.genesisHash = genesisHash
		replica.saveKey(key)
	default:
		return fmt.Errorf("node has genesis hash %v, but the key signs chain %q with genesis hash %v", genesisHash, key.ChainID, key.genesisHash)
	}
	return nil
}

func (replica *Replica) detachNode(node *attachment) {
	isSame := func(other *attachment) bool { return other == node }
	key := node.key
	key.nodes = slices.DeleteFunc(key.nodes, isSame)
	key.chain.nodes = slices.DeleteFunc(key.chain.nodes, isSame)
	replica.announceUploaders(key.chain)
	if replica.connections[node.connection] = slices.DeleteFunc(replica.connections[node.connection], isSame); len(replica.connections[node.connection]) == 0 {
		delete(replica.connections, node.connection)
	}
}

func (replica *Replica) announceUploaders(state *chainState) {
	for _, node := range state.nodes[:min(len(state.nodes), uploaderCount)] {
		replica.announceStatus(node.key)
	}
}

func getUploadPolicy(node *attachment) protocol.UploadPolicy {
	switch nodes := node.key.chain.nodes; {
	case len(nodes) <= uploaderCount:
		return protocol.UploadWithRequest
	case slices.Contains(nodes[:uploaderCount], node):
		return protocol.UploadAhead
	}
	return protocol.UploadOnDemand
}

func (replica *Replica) handleNodeControl(node *attachment, control *protocol.NodeControl) error {
	if control.Read != nil && !node.isNode {
		return replica.handleRead(node, &protocol.Read{ID: control.Read.ID, Votes: control.Read.Votes})
	}
	if !node.isNode {
		return nil
	}
	key := node.key
	var errs []error
	if control.Report != nil {
		node.report, key.relayedReport = control.Report, nil
		errs = append(errs, replica.observeClaims(key, control.Report.Claims))
		replica.announceStatus(key)
	}
	if control.Missed != nil {
		key.addMissed(*control.Missed)
	}
	if control.Missing != (chain.Position{}) {
		_, err := chain.PositionFromProto(control.Missing.ToProto())
		if errs = append(errs, err); err == nil {
			replica.noteMissing(key, control.Missing)
		}
	}
	if control.HaltProof != nil {
		errs = append(errs, replica.applyHaltProof(key, control.HaltProof))
	}
	if proof := control.LockProof; proof != nil && proof.Lock.Block.Validate() == nil && key.ApplyLockProof(*proof) {
		replica.saveKey(key)
	}
	if command := control.Command; command != nil {
		errs = append(errs, replica.runCommand(protocol.Command{Key: key.id, Retire: command.Retire, Handover: command.Handover}))
	}
	if control.Read != nil {
		errs = append(errs, replica.handleRead(node, control.Read))
	}
	return errors.Join(append(errs, replica.handleSigningControl(node, control))...)
}

// handleSigningControl signs attestations and claims. Each has its own signing domain, so a fenced replica may.
func (replica *Replica) handleSigningControl(node *attachment, control *protocol.NodeControl) error {
	var reply protocol.ReplicaControl
	var attestErr, claimErr error
	if control.Attest != nil {
		reply.Attestation, attestErr = signAttestation(node.key, *control.Attest)
	}
	if control.SignClaim != nil {
		reply.Claim, claimErr = replica.signOwnClaim(node.key, control.SignClaim)
	}
	frame := &protocol.ReplicaFrame{Key: node.key.id, Control: &reply}
	if reply.Claim != nil {
		replica.runWhenDurable(func() { replica.sendFrame(node.connection, frame) })
	} else if reply.Attestation != nil {
		replica.sendFrame(node.connection, frame)
	}
	return errors.Join(attestErr, claimErr)
}

// handleRead answers with the state as it is now, once that is durable.
func (replica *Replica) handleRead(node *attachment, read *protocol.Read) error {
	key := node.key
	if err := replica.storeMemory(key.chain, read.Memory); err != nil {
		return err
	}
	frame := replica.newStatusFrame(node, replica.buildKeyStatus(key))
	frame.Control.ReadID, frame.Control.Pending = read.ID, key.chain.memory.findPending(read.Memory)
	if read.Votes {
		frame.Certificates = slices.DeleteFunc(key.chain.listCertificates(), func(certificate protocol.Certificate) bool {
			return !certificate.IsAbove(read.KnownRanks[certificate.Kind])
		})
		replica.returnIssued(node, read.KnownVotes)
	}
	replica.runWhenDurable(func() { replica.sendFrame(node.connection, frame) })
	return nil
}

// announceStatus sends the key's status to its nodes at the next Flush.
func (replica *Replica) announceStatus(key *keyState) {
	if !key.isChanged {
		key.isChanged = true
		replica.changedKeys = append(replica.changedKeys, key)
	}
}

func (replica *Replica) pushStatuses() {
	for _, key := range replica.changedKeys {
		key.isChanged = false
		if len(key.nodes) == 0 {
			continue
		}
		status := replica.buildKeyStatus(key)
		for _, node := range key.nodes {
			replica.sendFrame(node.connection, replica.newStatusFrame(node, status))
		}
	}
	replica.changedKeys = replica.changedKeys[:0]
}

func (replica *Replica) newStatusFrame(node *attachment, status *protocol.KeyStatus) *protocol.ReplicaFrame {
	replica.statusVersion++
	control := &protocol.ReplicaControl{Status: status, StatusVersion: replica.statusVersion, Upload: getUploadPolicy(node)}
	return &protocol.ReplicaFrame{Key: node.key.id, Control: control}
}

func (replica *Replica) sendFrame(connection ConnectionID, frame *protocol.ReplicaFrame) {
	replica.output.Replies = append(replica.output.Replies, Reply{Connection: connection, frame: frame})
}

func (replica *Replica) sendError(connection ConnectionID, key protocol.KeyID, err error) {
	replica.sendFrame(connection, &protocol.ReplicaFrame{Key: key, Control: &protocol.ReplicaControl{Error: err.Error()}})
}
