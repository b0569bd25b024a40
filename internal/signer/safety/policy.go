package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// policy has the rules that differ between a key of a Haltsafe chain and one of a stock chain.
type policy interface {
	handleStart()
	// initializeKey runs for a command that lists this process.
	initializeKey(command *protocol.Initialize)
	// checkRecord applies to every vote, and checkJustification also to one that comes from a node.
	checkRecord(request *protocol.AcceptRequest) Decision
	checkJustification(request *protocol.AcceptRequest) Decision
	noteAccepted(entry *Entry)
	// isListedMachine reports whether the machine with identity may hold the replica index in group.
	isListedMachine(group *Group, index int, identity chain.Hash) bool
	fillJoinReply(reply *protocol.Join)
	completePeerProof(wasLogComplete bool, ownMark chain.Position)
}

func (k *KeyState) setKey(key protocol.Key) {
	k.key = key
	k.policy = nativePolicy{k}
	if key.Stock {
		k.policy = privvalPolicy{k}
	}
}

// nativePolicy relies on proofs of the chain, and on claims that name machines.
type nativePolicy struct{ *KeyState }

// handleStart notes the first machine that runs on this log, and makes a new or restored log await its peers.
func (k nativePolicy) handleStart() {
	if k.provenance <= protocol.ProvenanceRestored && len(k.logProcesses) == 1 {
		k.awaitedPeers = (1<<k.process.Count - 1) &^ (1 << k.process.Index)
	}
	if own := &k.machines[k.process.Index]; own.IsZero() {
		*own = k.process.Member.Identity
		k.save()
	}
}

func (k nativePolicy) initializeKey(command *protocol.Initialize) {
	if k.provenance != protocol.ProvenanceUnknown {
		return
	}
	k.provenance, k.awaitedPeers = protocol.ProvenanceImported, 0
	if command.Generated {
		k.provenance = protocol.ProvenanceComplete
	}
}

func (k nativePolicy) checkRecord(request *protocol.AcceptRequest) Decision {
	if request.Height < k.minHeight {
		return refuse(protocol.OutcomeClosed)
	}
	if decision := k.checkFirstWindow(request); !decision.isAllowed {
		return decision
	}
	return k.record.Check(request)
}

func (k nativePolicy) checkJustification(request *protocol.AcceptRequest) Decision {
	decision := k.chain.checkJustification(request)
	if decision.isAllowed &&
		(k.isSuspendedAt(k.GetGroupAt(request.Height), request.Height) || k.LacksGrant(request.Position)) {
		return refuse(protocol.OutcomeFenced)
	}
	return decision
}

func (k nativePolicy) isListedMachine(group *Group, index int, identity chain.Hash) bool {
	return k.getListedMachine(group, index) == identity
}

func (nativePolicy) noteAccepted(*Entry)          {}
func (nativePolicy) fillJoinReply(*protocol.Join) {}

// completePeerProof follows replies that came with the attester state of both peers.
func (k nativePolicy) completePeerProof(bool, chain.Position) { k.awaitedPeers = 0 }
