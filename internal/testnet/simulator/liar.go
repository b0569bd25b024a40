package simulator

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/testnet/forgery"
)

// startLying compromises one node, or all of them, for the length of an outage.
func (f *faultInjector) startLying() {
	nodes := f.nodes
	if f.drawPercent(70) {
		nodes = []*nodeProcess{drawElement(f.scheduler, drawElement(f.scheduler, f.drawCluster().validators).nodes)}
	}
	for _, node := range nodes {
		node.liesUntil = f.now + f.drawOutage()
		f.tracef(node.name, "lies until %v", node.liesUntil)
	}
}

// editFrame returns what the node sends in place of its session's frame. A lying node adds forgeries, replays the
// proofs of any earlier time, denies that the chain is live, and hides the signatures that it has seen.
func (n *nodeProcess) editFrame(honest *protocol.NodeFrame, endpoint int) []*protocol.NodeFrame {
	w := n.world
	validator := n.validators[slices.IndexFunc(n.validators, func(v *validator) bool { return v.keyID == honest.Key })]
	if honest.Evidence != nil || len(honest.HeightProofs) > 0 ||
		honest.Control != nil && honest.Control.Command != nil {
		validator.sentProofs = append(validator.sentProofs, honest)
	}
	if w.now >= n.liesUntil {
		return []*protocol.NodeFrame{honest}
	}
	if honest.Control != nil && honest.Control.Challenge != nil {
		challenge := *honest.Control.Challenge
		challenge.Halted = true
		challenge.Observed = nil
		honest = &protocol.NodeFrame{Key: honest.Key, Control: &protocol.NodeControl{Challenge: &challenge}}
	}
	switch {
	case w.drawPercent(30):
		w.count(counterForgedFrames)
		return forgery.ForgeFrames(honest, n.view.State, w.random)
	case w.drawPercent(20) && len(validator.sentProofs) > 0:
		replayed := *drawElement(w.scheduler, validator.sentProofs)
		status := n.session.FindSession(validator.publicKey).GetStatus().Endpoints[endpoint]
		if status != nil && replayed.Evidence != nil {
			replayed.Evidence = new(*replayed.Evidence)
			replayed.Evidence.Nonce = status.Nonce
		}
		return []*protocol.NodeFrame{&replayed, honest}
	}
	return []*protocol.NodeFrame{honest}
}
