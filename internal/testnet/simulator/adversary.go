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

func (world *world) addAdversary(validator *validator) {
	created := &adversary{host: world.newHost(validator.name, siteEurope), world: world, validator: validator, sent: map[chain.Message]bool{}}
	created.isUp = true
	world.adversaries = append(world.adversaries, created)
	if world.drawPercent(20) {
		world.schedule(0, created.floodChallenges)
	}
}

// markOnce reports whether the adversary is active and has not acted on message before.
func (adversary *adversary) markOnce(message chain.Message) bool {
	isFirst := !adversary.isSilent && !adversary.sent[message]
	adversary.sent[message] = true
	return isFirst
}

func (adversary *adversary) signMessage(message chain.Message) chain.SignedMessage {
	adversary.world.count(counterByzantineMessages)
	return chain.SignedMessage{Message: message, Signature: adversary.validator.sign(message.SignBytes(chainID))}
}

func (adversary *adversary) sendVote(message chain.Message, isRecipient func(*nodeProcess) bool) {
	world := adversary.world
	index, isValidator := world.ledger.states[message.Height-1].Validators.IndexOf(adversary.validator.address)
	if !isValidator {
		return
	}
	group := chain.NewVoteGroup(index, adversary.signMessage(message))
	for _, node := range world.nodes {
		if isRecipient(node) {
			world.sendMessage(&adversary.host, node, message, func(node *nodeProcess) { node.receiveVotes(group) })
		}
	}
}

// echoVote agrees with every honest vote, toward its author and a random part of the others.
func (adversary *adversary) echoVote(author *validator, message chain.Message) {
	if message.Step == chain.StepProposal || adversary.isSilent {
		return
	}
	world, percent := adversary.world, 0
	if adversary.markOnce(message) {
		percent = drawElement(world.scheduler, []int{0, 30, 70, 100})
	}
	adversary.sendVote(message, func(node *nodeProcess) bool { return node.validator == author || world.drawPercent(percent) })
}

// attackRound acts when the first honest node enters a round.
func (adversary *adversary) attackRound(entered *nodeProcess, round int32) {
	world, state := adversary.world, entered.view.State
	position := chain.Position{Height: state.Height + 1, Round: round}
	if !adversary.markOnce(chain.Message{Position: position}) {
		return
	}
	if world.drawPercent(20) {
		// A vote in a later round must not move anybody there.
		future := chain.Position{Height: position.Height, Round: round + 1 + world.random.Int32N(5), Step: chain.StepPrevote + chain.Step(world.random.IntN(3))}
		adversary.sendVote(chain.Message{Position: future}, func(*nodeProcess) bool { return true })
	}
	if state.Validators.At(state.Validators.ProposerAt(round)).PublicKey != adversary.validator.publicKey {
		return
	}
	position.Step = chain.StepProposal
	var deliveries []func(*nodeProcess)
	for range 1 + world.random.IntN(2) {
		content := world.buildBlock(state, entered.view.LastCommit, world.ledger.submittedClaims, genesisTime.Add(world.now))
		content.isValid = world.drawPercent(85)
		proposal := adversary.signMessage(chain.Message{Position: position, Block: content.id, POLRound: world.random.Int32N(round+1) - 1})
		if world.drawPercent(10) {
			content = nil
		}
		deliveries = append(deliveries, func(node *nodeProcess) { node.receiveProposal(proposal, content) })
	}
	world.schedule(world.drawDuration(0, time.Second), func() {
		for _, node := range world.nodes {
			world.sendMessage(&adversary.host, node, chain.Message{Position: position}, drawElement(world.scheduler, deliveries))
		}
	})
}

// handleRecovery answers each challenge with a false attestation.
func (adversary *adversary) handleRecovery(payload []byte) {
	world, validator := adversary.world, adversary.validator
	wire, err := recovery.DecodePayload(payload)
	world.requireNoError("decode recovery payload", err)
	state := world.ledger.states[wire.Height-1]
	// A collector passes on only attestations that it has verified, so this shows that the lie is well formed.
	index, isValidator := state.Validators.IndexOf(validator.address)
	isOwn := func(entry *proofpb.BundleEntry) bool { return int(entry.AttesterIndex) == index }
	if isValidator && slices.ContainsFunc(wire.GetBundle().GetEntries(), isOwn) {
		world.count(counterFalseAttestations)
	}
	if challenge := wire.GetChallenge(); challenge != nil && !adversary.isSilent {
		answer := forgery.NewFalseAnswer(state, proof.HashChallenge(wire.Height, challenge), validator.privateKey)
		world.sendRecovery(&adversary.host, validator.address, session.Recovery{To: chain.Address(challenge.Collector), Payload: answer})
	}
}

// floodChallenges poses as a collector that never publishes a bundle, at the highest rate that gossip lets through.
func (adversary *adversary) floodChallenges() {
	world, address := adversary.world, adversary.validator.address
	if !adversary.isSilent {
		challenge := forgery.NewChallenge(world.ledger.getLatestState(), address, world.random)
		world.sendRecovery(&adversary.host, address, session.Recovery{Payload: challenge})
	}
	world.schedule(100*time.Millisecond, adversary.floodChallenges)
}
