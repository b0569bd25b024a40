package lane

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// termBlockCount is the number of blocks between two draws of a validator's ticket, and between two Draws. Nodes
	// retain the blocks of both Draws by default.
	termBlockCount = 1200
	// newKeyTicket is added to the ticket of a key that is not in its Draw. It exceeds every other ticket.
	newKeyTicket = 64
	// resolveBlockCount is the number of blocks for which the stakes of a credential are cached, unless it has none.
	resolveBlockCount = 64
)

// Draw is what a past block contributes to the tickets. The zero value stands for a block that the node lacks. Nodes
// that differ in it rank the lanes differently, but still follow them.
type Draw struct {
	// Seed is the block's hash, and Validators its validator set. A later key may have been chosen to win with Seed, so
	// it ranks behind all of Validators.
	Seed       chain.Hash
	Validators *chain.ValidatorSet
}

// ListDrawHeights returns the heights of the two latest Draws at height, the earlier one first. They can be below 1.
func ListDrawHeights(height int64) [2]int64 {
	latest := height - height%termBlockCount
	return [2]int64{latest - termBlockCount, latest}
}

// candidacy ranks a node as an owner. It depends on validator keys only, because node IDs are free to create.
type candidacy struct {
	node       mesh.NodeID
	credential []byte
	// stakes are those of resolvedHeight, and valid below expiryHeight.
	stakes                       []mesh.Stake
	resolvedHeight, expiryHeight int64
	// ticket is the lowest of the stakes, and belongs to validator. It is infinite without a stake.
	ticket    float64
	validator chain.Address
}

func (c *candidacy) compareRank(other candidacy) int {
	return cmp.Or(cmp.Compare(c.ticket, other.ticket), c.node.Compare(other.node))
}

// updateTicket returns the error of an invalid credential, which proves no stake.
func (c *candidacy) updateTicket(services mesh.Services, commit *Commit) (err error) {
	if commit.Height >= c.expiryHeight || len(c.stakes) == 0 && commit.Height > c.resolvedHeight {
		c.stakes, err = services.ResolveStakes(c.node, c.credential)
		c.resolvedHeight, c.expiryHeight = commit.Height, (commit.Height/resolveBlockCount+1)*resolveBlockCount
	}
	c.ticket = math.Inf(1)
	for _, stake := range c.stakes {
		if ticket := drawTicket(stake, commit); ticket < c.ticket {
			c.ticket, c.validator = ticket, stake.Validator
		}
	}
	return err
}

// drawTicket returns an exponential variate with rate power, which all nodes compute alike. The lowest tickets are
// therefore a sample by power. Each validator's terms have their own phase, so lanes change owners one at a time.
// A term uses the last Draw before its start.
func drawTicket(stake mesh.Stake, commit *Commit) float64 {
	phase := int64(binary.BigEndian.Uint32(stake.Validator[:]) % termBlockCount)
	index := 0
	if commit.Height%termBlockCount >= phase {
		index = 1
	}
	draw, drawHeight := commit.Draws[index], ListDrawHeights(commit.Height)[index]
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(append(draw.Seed[:], stake.Validator[:]...), uint64(drawHeight)))
	ticket := -math.Log((float64(binary.BigEndian.Uint64(hash[:])>>12)+0.5)/(1<<52)) / float64(stake.Power)
	if draw.Validators != nil {
		if _, isMember := draw.Validators.IndexOf(stake.Validator); !isMember {
			ticket += newKeyTicket
		}
	}
	return ticket
}
