package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// termBlockCount is the number of blocks between two draws of a validator's ticket.
	termBlockCount = 1800
	// resolveBlockCount is the number of blocks for which the stakes of a credential are cached.
	resolveBlockCount = 64
)

// candidacy ranks a node as an owner. It depends on validator keys only, because node IDs are free to create.
type candidacy struct {
	node       mesh.NodeID
	credential []byte
	// stakes are valid below expiryHeight.
	stakes       []mesh.Stake
	expiryHeight int64
	// ticket is the lowest of the stakes, and belongs to validator. It is infinite without a stake.
	ticket    float64
	validator chain.Address
}

// updateTicket returns the error of an invalid credential, which proves no stake.
func (c *candidacy) updateTicket(services mesh.Services, height int64) (err error) {
	if height >= c.expiryHeight {
		c.stakes, err = services.ResolveStakes(c.node, c.credential)
		c.expiryHeight = (height/resolveBlockCount + 1) * resolveBlockCount
	}
	c.ticket = math.Inf(1)
	for _, stake := range c.stakes {
		if ticket := drawTicket(stake.Validator, stake.Power, height); ticket < c.ticket {
			c.ticket, c.validator = ticket, stake.Validator
		}
	}
	return err
}

// drawTicket returns an exponential variate with rate power, which all nodes compute alike. The lowest tickets are
// therefore a sample by power. Each validator's terms have their own phase, so lanes change owners one at a time.
func drawTicket(validator chain.Address, power, height int64) float64 {
	term := (uint64(height) + uint64(binary.BigEndian.Uint32(validator[:]))) / termBlockCount
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(validator[:], term))
	return -math.Log((float64(binary.BigEndian.Uint64(hash[:])>>12)+0.5)/(1<<52)) / float64(power)
}
