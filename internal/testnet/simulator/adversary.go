package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
	"github.com/haltsafe/haltsafe/internal/testnet/forgery"
)

// adversary is a Byzantine validator. It has the bare key, sees every honest signature at once,
// and tells each node what is most likely to split the network.
type adversary struct {
	host
	world     *world
	validator *validator
	// isSilent makes it stop, so that the honest validators have to form every quorum.
	isSilent bool
	// sent lists the votes that it has echoed and the rounds that it has acted in.
	sent map[chain.Message]bool
}

func (w *world) addAdversary(validator *validator) {
	created := &adversary{
		host: w.newHost(validator.name, siteEurope), world: w, validator: validator, sent: map[chain.Message]bool{},
	}
	created.isUp = true
	w.adversaries = append(w.adversaries, created)
	if w.drawPercent(20) {
		w.schedule(0, created.floodChallenges)
	}
}

// markOnce reports whether the adversary is active and has not acted on message before.
func (a *adversary) markOnce(message chain.Message) bool {
	isFirst := !a.isSilent && !a.sent[message]
	a.sent[message] = true
	return isFirst
}

func (a *adversary) signMessage(message chain.Message) chain.SignedMessage {
	a.world.count(counterByzantineMessages)
	return chain.SignedMessage{Message: message, Signature: a.validator.sign(message.SignBytes(chainID))}
}

func (a *adversary) sendVote(message chain.Message, isRecipient func(*nodeProcess) bool) {
	world := a.world
	index, isValidator := world.ledger.states[message.Height-1].Validators.IndexOf(a.validator.address)
	if !isValidator {
		return
	}
	group := chain.NewVoteGroup(index, a.signMessage(message))
	for _, node := range world.nodes {
		if isRecipient(node) {
			world.sendMessage(&a.host, node, message, func(node *nodeProcess) { node.receiveVotes(group) })
		}
	}
}

// echoVote agrees with every honest vote, toward its author and a random part of the others.
func (a *adversary) echoVote(author *validator, message chain.Message) {
	if message.Step == chain.StepProposal || a.isSilent {
		return
	}
	world, percent := a.world, 0
	if a.markOnce(message) {
		percent = drawElement(world.scheduler, []int{0, 30, 70, 100})
	}
	a.sendVote(message, func(node *nodeProcess) bool { return node.serves(author) || world.drawPercent(percent) })
}

// attackRound acts when the first honest node enters a round.
func (a *adversary) attackRound(entered *nodeProcess, round int32) {
	world, state := a.world, entered.view.State
	position := chain.Position{Height: state.Height + 1, Round: round}
	if !a.markOnce(chain.Message{Position: position}) {
		return
	}
	if world.drawPercent(20) {
		// A vote in a later round must not move anybody there.
		future := chain.Position{
			Height: position.Height, Round: round + 1 + world.random.Int32N(5),
			Step: chain.StepPrevote + chain.Step(world.random.IntN(3)),
		}
		a.sendVote(chain.Message{Position: future}, func(*nodeProcess) bool { return true })
	}
	if state.Validators.At(state.Validators.ProposerAt(round)).PublicKey != a.validator.publicKey {
		return
	}
	position.Step = chain.StepProposal
	var deliveries []func(*nodeProcess)
	for range 1 + world.random.IntN(2) {
		content := world.buildBlock(state, entered.view.LastCommit, world.ledger.submittedClaims,
			genesisTime.Add(world.now))
		content.isValid = world.drawPercent(85)
		proposal := a.signMessage(chain.Message{
			Position: position, Block: content.id, POLRound: world.random.Int32N(round+1) - 1,
		})
		if world.drawPercent(10) {
			content = nil
		}
		deliveries = append(deliveries, func(node *nodeProcess) { node.receiveProposal(proposal, content) })
	}
	world.schedule(world.drawDuration(0, time.Second), func() {
		for _, node := range world.nodes {
			world.sendMessage(&a.host, node, chain.Message{Position: position},
				drawElement(world.scheduler, deliveries))
		}
	})
}

// handleRecovery answers each challenge with a false attestation.
func (a *adversary) handleRecovery(payload []byte) {
	world, validator := a.world, a.validator
	wire, err := recovery.DecodePayload(payload)
	world.requireNoError("decode recovery payload", err)
	if len(wire.Parts) > 0 { // The vetoes or announcements of several keys.
		return
	}
	state := world.ledger.states[wire.Height-1]
	// A collector passes on only attestations that it has verified, so this shows that the lie is well formed.
	index, isValidator := state.Validators.IndexOf(validator.address)
	isOwn := func(entry *proofpb.BundleEntry) bool { return int(entry.AttesterIndex) == index }
	if isValidator && slices.ContainsFunc(wire.GetBundle().GetEntries(), isOwn) {
		world.count(counterFalseAttestations)
	}
	if challenge := wire.GetChallenge(); challenge != nil && !a.isSilent {
		answer := forgery.NewFalseAnswer(state, proof.HashChallenge(wire.Height, challenge), validator.privateKey)
		world.sendRecovery(&a.host, []chain.Address{validator.address}, session.GroupRecovery{
			From: validator.address,
			To:   chain.Address(challenge.Collector), Payload: answer,
		})
	}
}

// floodChallenges poses as a collector that never publishes a bundle, at the highest rate that gossip lets through.
func (a *adversary) floodChallenges() {
	world, address := a.world, a.validator.address
	if !a.isSilent {
		challenge := forgery.NewChallenge(world.ledger.getLatestState(), address, world.random)
		world.sendRecovery(&a.host, []chain.Address{address}, session.GroupRecovery{From: address, Payload: challenge})
	}
	world.schedule(100*time.Millisecond, a.floodChallenges)
}
