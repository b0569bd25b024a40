package recipe

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/wire"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// roundWindow bounds the distance from the current round of a proposal that is kept.
	roundWindow = 3
	// maxInventoryBytes covers the positions of the current and the next height's windows.
	maxInventoryBytes = 3 * (roundWindow + 1) * (binary.MaxVarintLen64 + binary.MaxVarintLen32)
	// A larger proposal would delay the votes behind it.
	maxUrgentBytes = 16 << 10
	// maxFirstHopBytes bounds the copies that a proposer sends to peers other than its subscribers.
	maxFirstHopBytes = 256 << 10
)

// proposalHeader is followed by the recipe, which is empty if the proposer lacks the block, and by the signature of
// Origin over the whole message. Without that signature a relay could make all nodes fetch the whole block.
type proposalHeader struct {
	Key             blockKey
	Round, POLRound int32
	Signature       chain.Signature
	Origin          mesh.NodeID
	Endorsement     chain.Endorsement
}

// storedProposal is the first of its round. Consensus ignores any other, and fetches its block if it gets a polka.
type storedProposal struct {
	chain.SignedMessage
	message, recipe []byte
	// sender is nil for the node's own.
	sender                 *mesh.Peer
	isDelivered, isStarted bool
}

func (p *storedProposal) getKey() blockKey { return blockKey{p.Height, p.Block} }

func newPosition(height int64, round int32) chain.Position {
	return chain.Position{Height: height, Round: round, Step: chain.StepProposal}
}

func (b *Blocks) findProposal(position chain.Position) *storedProposal {
	for _, stored := range b.proposals {
		if stored.Position == position {
			return stored
		}
	}
	return nil
}

// getValidators returns nil unless position is within the window.
func (b *Blocks) getValidators(position chain.Position) *chain.ValidatorSet {
	switch distance := int64(position.Round) - int64(b.round); {
	case b.state == nil || position.Round < 0:
	case position.Height == b.height && -roundWindow <= distance && distance <= roundWindow:
		return b.state.Validators
	case position.Height == b.height+1 && position.Round <= roundWindow:
		return b.state.NextValidators
	}
	return nil
}

func (b *Blocks) getSignBytes(unsigned []byte) []byte {
	virtual.Charge(virtual.HashedKilobyte, 1+len(unsigned)>>10)
	hash := sha256.Sum256(unsigned)
	return append(chain.NewSigningDomain("recipe/1", b.mesh.Self.ChainID), hash[:]...)
}

// PublishProposal spreads a proposal of the current height. Neither it nor its block is passed to the Node.
func (b *Blocks) PublishProposal(proposal Proposal) {
	if proposal.Height != b.height {
		return
	}
	recipe := b.holdContent(proposal)
	if b.findProposal(proposal.Position) != nil { // The key's other node has published it.
		return
	}
	stored := &storedProposal{
		SignedMessage: proposal.SignedMessage, message: b.encodeProposal(proposal, recipe), isDelivered: true,
		isStarted: true,
	}
	b.proposals = append(b.proposals, stored)
	subscribers, spareBytes := b.feeds.GetSubscribers(), maxFirstHopBytes
	b.sendProposal(stored.message, subscribers...)
	for _, peer := range b.mesh.GetPeers() {
		if !slices.Contains(subscribers, peer) && peer.IsUsable() && len(stored.message) <= spareBytes {
			spareBytes -= len(stored.message)
			b.sendProposal(stored.message, peer)
		}
	}
}

// SendProposalTo is PublishProposal for one peer, without keeping the proposal. Test networks equivocate with it.
func (b *Blocks) SendProposalTo(peer *mesh.Peer, proposal Proposal) {
	b.sendProposal(b.encodeProposal(proposal, b.holdContent(proposal)), peer)
}

// holdContent returns the block's recipe, or nil if proposal has no content.
func (b *Blocks) holdContent(proposal Proposal) []byte {
	content := proposal.Content
	if content == nil {
		return nil
	}
	block := b.trackBlock(blockKey{proposal.Height, proposal.Block})
	recipe := encodeRecipe(content, b.batches.listNameableBatches(b.height, b.mesh.Now()), b.mesh.Now())
	block.recipe, block.isDelivered = applyHook(b.Hooks.EditRecipe, recipe), true
	b.addLocalCopy(block, content.Encoded, content.Manifest)
	return block.recipe
}

func (b *Blocks) encodeProposal(proposal Proposal, recipe []byte) []byte {
	message := encodeFixed(kindProposal, proposalHeader{
		blockKey{proposal.Height, proposal.Block}, proposal.Round, proposal.POLRound, proposal.Signature, b.mesh.Self.ID,
		*proposal.Endorsement,
	})
	message = append(message, recipe...)
	signature := b.mesh.Sign(b.getSignBytes(message))
	return append(message, signature[:]...)
}

func (b *Blocks) sendProposal(message []byte, peers ...*mesh.Peer) {
	for _, peer := range peers {
		if len(message) <= maxUrgentBytes {
			b.mesh.SendUrgent(peer, mesh.ProtocolRecipes, 0, message)
		} else if peer.HasWindow() {
			b.mesh.Send(peer, mesh.ProtocolRecipes, 0, message)
		}
	}
}

func (b *Blocks) handleProposal(from *mesh.Peer, message []byte) error {
	var header proposalHeader
	headerBytes, err := binary.Decode(message[1:], binary.BigEndian, &header)
	recipeBytes := len(message) - 1 - headerBytes - len(chain.Signature{})
	if err != nil || recipeBytes < 0 || recipeBytes > MaxRecipeBytes {
		return fmt.Errorf("proposal has %d bytes, expected a header, a recipe of at most %d and a signature", len(message),
			MaxRecipeBytes)
	}
	position := newPosition(header.Key.Height, header.Round)
	validators := b.getValidators(position)
	if validators == nil || b.findProposal(position) != nil {
		return nil
	}
	stored := &storedProposal{message: bytes.Clone(message), sender: from, SignedMessage: chain.SignedMessage{
		Message:   chain.Message{Position: position, Block: header.Key.ID, POLRound: header.POLRound},
		Signature: header.Signature,
	}}
	stored.recipe = stored.message[1+headerBytes:][:recipeBytes]
	if err := b.verifyProposal(stored, &header, validators.At(validators.ProposerAt(position.Round))); err != nil {
		return err
	}
	b.proposals = append(b.proposals, stored)
	b.feeds.MarkUseful(from, mesh.ProtocolRecipes, 1)
	for _, peer := range b.feeds.GetSubscribers() {
		if peer != from && peer.ID != header.Origin {
			b.sendProposal(stored.message, peer)
		}
	}
	// The assembly takes milliseconds, so it follows the flush.
	b.startTimer.FireWithin(1)
	return nil
}

func (b *Blocks) verifyProposal(stored *storedProposal, header *proposalHeader, proposer chain.Validator) error {
	if err := stored.Validate(); err != nil {
		return err
	}
	chainID, unsigned := b.mesh.Self.ChainID, stored.message[:len(stored.message)-len(chain.Signature{})]
	if !stored.Verify(chainID, proposer.PublicKey) {
		return fmt.Errorf("signature of validator %v on %v is invalid", proposer.Address, stored.Message)
	}
	isForged := func(check chain.SignatureCheck) bool { return !check.Key.Verify(check.SignBytes, check.Signature) }
	if header.Endorsement.Validator != proposer.PublicKey ||
		slices.ContainsFunc(header.Endorsement.ListChecks(chainID, chain.PublicKey(header.Origin)), isForged) ||
		!b.mesh.VerifySignature(header.Origin, b.getSignBytes(unsigned), chain.Signature(stored.message[len(unsigned):])) {
		return fmt.Errorf("recipe of %v is not signed by a node of validator %v", stored.Message, proposer.Address)
	}
	return nil
}

// startProposals delivers the proposals of the current height, and assembles the blocks of the current position and
// of the two that can follow it.
func (b *Blocks) startProposals() {
	for _, stored := range b.proposals {
		if stored.Height == b.height && !stored.isDelivered {
			stored.isDelivered = true
			b.node.HandleProposal(stored.SignedMessage)
		}
		if b.isImminent(stored.Position) && !stored.isStarted {
			stored.isStarted = true
			b.startAssembly(stored)
		}
	}
	b.advanceBlocks()
}

func (b *Blocks) isImminent(position chain.Position) bool {
	return position.Height == b.height && (position.Round == b.round || position.Round-1 == b.round) ||
		position.Height == b.height+1 && position.Round == 0
}

// AppendStatus implements feed.Topic. The inventory is the height and round of each proposal, as uvarints.
func (b *Blocks) AppendStatus(buffer []byte, _ *mesh.Peer) []byte {
	for _, stored := range b.proposals {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(stored.Height)), uint64(stored.Round))
	}
	return buffer
}

func decodeInventory(inventory []byte) (positions []chain.Position, err error) {
	if len(inventory) > maxInventoryBytes {
		return nil, fmt.Errorf("inventory of proposals has %d bytes, limit is %d", len(inventory), maxInventoryBytes)
	}
	input := wire.NewReader(inventory)
	for input.HasRemainder() {
		height := int64(input.ReadUvarint("proposal height", math.MaxInt64))
		positions = append(positions, newPosition(height, int32(input.ReadInt("proposal round", math.MaxInt32))))
	}
	return positions, input.GetError()
}

// HandleStatus implements feed.Topic.
func (*Blocks) HandleStatus(_ *mesh.Peer, section []byte) error {
	_, err := decodeInventory(section)
	return err
}

// IsMissing implements feed.Topic.
func (b *Blocks) IsMissing(_ *mesh.Peer, inventory []byte) bool {
	positions, _ := decodeInventory(inventory)
	return b.height > b.appliedHeight && slices.ContainsFunc(positions, func(position chain.Position) bool {
		return b.isImminent(position) && b.getValidators(position) != nil && b.findProposal(position) == nil
	})
}

// SendMissing implements feed.Topic.
func (b *Blocks) SendMissing(to *mesh.Peer, inventory []byte) error {
	positions, err := decodeInventory(inventory)
	for _, stored := range slices.Backward(b.proposals) {
		if err == nil && !slices.Contains(positions, stored.Position) {
			b.sendProposal(stored.message, to)
		}
	}
	return err
}
