package consensus

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// maxTrackedBlocks bounds the blocks of one height that the machine remembers. A forgotten block
// is fetched again if it is needed.
const maxTrackedBlocks = 32

// trackedBlock is what the machine knows about one block of the current height.
type trackedBlock struct {
	id chain.BlockID
	// isComplete means that the node has the content; isValid and isTimely are then known.
	isComplete, isValid, isTimely bool
	isStored, isRequested         bool
	// isUnavailable means that the proposer's data has turned out to be no encoding of the block.
	isUnavailable bool
	// polka is the highest one for this block, or nil.
	polka *chain.VoteGroup
	// proposedAt is when its latest proposal, that of proposalRound, was first seen.
	proposedAt    instant
	proposalRound int32
}

func (b *trackedBlock) getPolkaRound() int32 {
	if b.polka == nil {
		return noRound
	}
	return b.polka.Round
}

// forgetContent lets fetchBlock ask the node for the block again.
func (b *trackedBlock) forgetContent() {
	b.isComplete, b.isValid, b.isTimely, b.isRequested = false, false, false, false
}

// blockTable lists blocks from the least to the most recently used.
type blockTable []*trackedBlock

// get returns the entry of id, and creates it if there is none.
func (t *blockTable) get(id chain.BlockID) *trackedBlock {
	blocks := *t
	var block *trackedBlock
	if offset := slices.IndexFunc(blocks, func(block *trackedBlock) bool { return block.id == id }); offset >= 0 {
		block = blocks[offset]
		blocks = slices.Delete(blocks, offset, offset+1)
	} else {
		block = &trackedBlock{id: id}
	}
	if len(blocks) == maxTrackedBlocks {
		victim := blocks.chooseVictim()
		blocks = slices.Delete(blocks, victim, victim+1)
	}
	*t = append(blocks, block)
	return block
}

// chooseVictim returns the offset of the block with the lowest polka, or none, in the less recently
// used half. The highest polka therefore stays.
func (t blockTable) chooseVictim() int {
	victim := 0
	for offset, block := range t[:len(t)/2] {
		if block.getPolkaRound() < t[victim].getPolkaRound() {
			victim = offset
		}
	}
	return victim
}

// findProposable returns the block with the highest polka below round that the node holds, or nil.
func (t blockTable) findProposable(round int32) *trackedBlock {
	var best *trackedBlock
	for _, block := range t {
		if block.isValid && block.polka != nil && block.polka.Round < round &&
			(best == nil || block.polka.Round > best.polka.Round) {
			best = block
		}
	}
	return best
}

// fetchBlock asks the node for a block that it has not reported, once.
func (m *Machine) fetchBlock(id chain.BlockID) {
	if block := m.height.blocks.get(id); !block.isComplete && !block.isRequested {
		block.isRequested = true
		m.emit(FetchBlock{Height: m.height.number, Block: id})
	}
}

func (m *Machine) markBlockValidated(event BlockValidated) {
	if event.Height == m.height.number {
		block := m.height.blocks.get(event.Block)
		if event.Valid && !block.isComplete && block.proposedAt.isSet {
			m.observeArrival(block.proposalRound, 0)
		}
		block.isComplete, block.isValid, block.isTimely = true, event.Valid, event.Timely
	}
}

func (m *Machine) markBlockUnavailable(event BlockUnavailable) {
	if event.Height == m.height.number {
		m.height.blocks.get(event.Block).isUnavailable = true
	}
}

func (m *Machine) markBlockStored(event BlockStored) {
	if event.Height == m.height.number {
		m.height.blocks.get(event.Block).isStored = true
	}
}

// markBlockDiscarded keeps a polka that arrives later from making this node propose a block that nobody may hold.
func (m *Machine) markBlockDiscarded(event BlockDiscarded) {
	if event.Height == m.height.number {
		m.height.blocks.get(event.Block).forgetContent()
	}
}
