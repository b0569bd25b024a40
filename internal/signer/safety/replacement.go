package safety

import (
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Two clusters that have each been told to replace a dead one share no identity and no replica key. So they veto each
// other with the consensus key. An unfenced cluster wins, and of two fenced ones that with the higher tag.

// isReplacement reports whether the process relies on a statement that another cluster is dead.
func (k *KeyState) isReplacement() bool {
	deadID, group := k.statements.deadClusterID, k.getCurrentGroup()
	return !deadID.IsZero() && deadID != k.process.ClusterID || k.statements.deadTargetSequence != 0 ||
		group.IsMember() && k.IsForeign(group)
}

// ListReplacementVetoes returns the vetoes of a replacement, which the caller signs with the consensus key.
func (k *KeyState) ListReplacementVetoes(challenge *proof.Challenge) (vetoes []protocol.Veto) {
	if !k.isReplacement() {
		return nil
	}
	veto := protocol.Veto{Process: protocol.GetTag(k.process.ClusterID)}
	if !k.getCurrentGroup().IsMember() {
		veto.MinSequence = k.latest.GetSequence() + 1
	}
	for _, veto.Nonce = range challenge.ListAllNonces(k.key.PublicKey.Address()) {
		vetoes = append(vetoes, veto)
	}
	return vetoes
}

func (k *KeyState) handleReplacementVeto(veto protocol.Veto) {
	ownTag := protocol.GetTag(k.process.ClusterID)
	if k.isReplacement() && (veto.Process > ownTag || veto.Process < ownTag && veto.MinSequence == 0) {
		k.obeyVeto()
	}
}
