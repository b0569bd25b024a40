package node

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Before the first block, `signer confirm-launch` makes a signer without logs count as intact. A signature above its
// marks refutes that, so the node keeps its keys' highest across restarts (journal/limits/launch-after-lost-votes.md).
// Calls of handleSignerOutput never overlap, so launchSignatures needs no lock.

// observeLaunchSignatures must precede the first attestation of each key.
func (n *node) observeLaunchSignatures() {
	if n.executor.State().IsGenesis() {
		for key, signed := range n.launchSignatures {
			n.signer.ObserveSignature(key, signed)
		}
	}
}

// saveLaunchSignatures must precede the publication of the signatures in output.
func (n *node) saveLaunchSignatures(output client.Output) error {
	state, isChanged := n.executor.State(), false
	if !state.IsGenesis() {
		return nil
	}
	addSignature := func(key chain.PublicKey, signed chain.SignedMessage) {
		if signed.Height == state.Height+1 && signed.Compare(n.launchSignatures[key].Position) > 0 {
			n.launchSignatures[key], isChanged = signed, true
		}
	}
	for _, result := range output.Results {
		if result.Outcome == protocol.OutcomeSigned {
			addSignature(result.Key, result.Signed)
		}
	}
	for _, record := range output.Records {
		for _, signed := range record.Issued {
			addSignature(record.Key, signed)
		}
	}
	if !isChanged {
		return nil
	}
	return n.store.SaveLaunchSignatures(n.launchSignatures)
}
