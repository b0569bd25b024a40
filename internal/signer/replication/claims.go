package replication

import (
	"bytes"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// SetOperatorID replaces Config.OperatorID. It takes effect with each key's next claim.
func (r *Replica) SetOperatorID(id chain.Hash) {
	if r.operatorID != id {
		r.operatorID = id
		r.announceAllStatuses()
	}
}

// chooseOperatorID returns the operator ID of the next claim of key for this cluster.
func (r *Replica) chooseOperatorID(key *keyState) chain.Hash {
	return chain.ChooseOperatorID(key.chain.getRules(), key.GetClaims().Latest, r.config.ClusterID, r.operatorID)
}

// getRules returns zero before the first proven height.
func (s *chainState) getRules() chain.RulesVersion {
	if s.highest == nil {
		return 0
	}
	return s.highest.Rules()
}

// signOwnClaim answers a node that has composed a claim. That has its own signing domain, so a fenced replica may.
func (r *Replica) signOwnClaim(node *subscription, claim *chain.Claim, cosignerCount int) error {
	key := node.key
	event := safety.ClaimProposed{Claim: claim, OperatorID: r.chooseOperatorID(key)}
	for _, peer := range r.peers {
		event.Peers[peer.index] = peer.listMembers()
		event.IsSigning[peer.index] = r.canSignWith(key.GetLatestGroup(), peer)
	}
	if err := r.apply(key, event); err != nil {
		return err
	}
	signed := key.SignAsReplica(claim)
	if key.MayUseConsensusKey(cosignerCount) && key.signer != nil {
		signature := key.signer(claim.SignBytes(key.ChainID, key.chain.GetGenesisHash()))
		signed.Signatures = append(signed.Signatures, chain.ClaimSignature{Signer: key.PublicKey, Signature: signature})
	}
	r.runWhenDurable(func() { r.sendControl(node.connection, key.id, protocol.ReplicaControl{Claim: signed}) })
	return nil
}

// signFirstClaim returns the pending first claim of this machine and its live peers, or nil if the group needs none or
// they are no majority.
func (r nativePolicy) signFirstClaim(key *keyState, group *safety.Group) *protocol.FirstClaim {
	genesisHash := key.chain.GetGenesisHash()
	if key.signer == nil || genesisHash.IsZero() || group.GetClaim().IsBound() || !key.MayUseHaltProof(group) {
		return nil
	}
	machines := protocol.NewMachines(r.config.Index, r.config.Count, r.config.Identity)
	machineCount := 1
	for _, peer := range r.peers {
		if peer.wasHeard(peer.process, r.now-machineTimeout) && !peer.processes[peer.process].member.Identity.IsZero() {
			machines[peer.index] = peer.processes[peer.process].member.Identity
			machineCount++
		}
	}
	if !protocol.IsMajority(machineCount, r.config.Count) {
		return nil
	}
	claim := &protocol.FirstClaim{Target: protocol.NewFirstTarget(r.config.ClusterID, machines)}
	signBytes := claim.SignBytes(key.ChainID, genesisHash, key.GetClaims().PrunedSequence)
	if !bytes.Equal(signBytes, key.firstClaimSignBytes) {
		claim.Signature = key.signer(signBytes)
		key.firstClaim = claim
		key.firstClaimSignBytes = signBytes
	}
	return key.firstClaim
}
