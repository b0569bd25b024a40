package safety

import (
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A cluster that has been told to replace a dead one vetoes with the consensus key, because neither the replaced
// cluster nor a second replacement knows its replica keys.

// isReplacement reports whether the process relies on a statement that another cluster is dead.
func (k *KeyState) isReplacement() bool {
	deadID, group := k.statements.deadClusterID, k.getCurrentGroup()
	return !deadID.IsZero() && deadID != k.process.ClusterID || k.statements.deadTargetSequence != 0 ||
		group.IsMember() && k.IsForeign(group)
}

// getRequestSequence returns the sequence of the latest claim for whose machines this process requests a halt proof.
func (k *KeyState) getRequestSequence() uint64 {
	group := k.getCurrentGroup()
	if k.IsPredecessorDead(k.latest) {
		group = k.latest
	}
	return max(group.GetSequence(), k.GetRequester().Handover.GetSequence(), k.statements.deadTargetSequence)
}

// ListReplacementVetoes returns the vetoes of a replacement, which the caller signs with the consensus key.
func (k *KeyState) ListReplacementVetoes(challenge *proof.Challenge) (vetoes []protocol.Veto) {
	if !k.isReplacement() {
		return nil
	}
	veto := protocol.Veto{Process: protocol.GetTag(k.process.ClusterID)}
	if !k.getCurrentGroup().IsMember() {
		veto.MinSequence = k.getRequestSequence() + 1
	}
	for _, veto.Nonce = range challenge.ListAllNonces(k.key.PublicKey.Address()) {
		vetoes = append(vetoes, veto)
	}
	return vetoes
}

// mustObeyReplacement does not depend on whether this process is still fenced. It was when it sent the vetoed nonce,
// and the author, who has disregarded its vetoes of that time, may complete a halt proof without a new request.
func (k *KeyState) mustObeyReplacement(veto protocol.Veto) bool {
	switch ownTag := protocol.GetTag(k.process.ClusterID); {
	case veto.Process == ownTag:
		return false
	case veto.MinSequence == 0:
		return true
	case k.isReplacement():
		return veto.Process > ownTag
	}
	// A migration's target outranks a fenced replacement of its source, which the pending claim blocks.
	return k.getRequestSequence() < veto.MinSequence
}
