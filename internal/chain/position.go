package chain

import (
	"cmp"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// Step orders the messages of one round. The first three values equal those of CometBFT's FilePV.
type Step uint8

// The steps of a round, in signing order. StepNone precedes every message.
const (
	StepNone Step = iota
	StepProposal
	StepPrevote
	StepPrecommit
	StepSkip
)

var stepNames = [...]string{"none", "proposal", "prevote", "precommit", "skip"}

func (s Step) String() string {
	if s > StepSkip {
		return fmt.Sprintf("step(%d)", uint8(s))
	}
	return stepNames[s]
}

// Position identifies a slot of one key. The zero value precedes every slot.
type Position struct {
	Height int64 `json:"height"`
	Round  int32 `json:"round"`
	Step   Step  `json:"step"`
}

// Compare orders positions lexicographically by height, round and step.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round), cmp.Compare(p.Step, other.Step))
}

func (p Position) String() string {
	return fmt.Sprintf("%d/%d/%s", p.Height, p.Round, p.Step)
}

// ToProto converts the position to its wire form.
func (p Position) ToProto() *chainpb.Position {
	return &chainpb.Position{Height: p.Height, Round: p.Round, Step: uint32(p.Step)}
}

// PositionFromProto checks and converts a wire position. Nil gives the zero position.
func PositionFromProto(wire *chainpb.Position) (Position, error) {
	return newPosition(wire.GetHeight(), wire.GetRound(), wire.GetStep())
}

func newPosition(height int64, round int32, step uint32) (Position, error) {
	if height < 0 || round < 0 || step > uint32(StepSkip) {
		return Position{}, fmt.Errorf("position with height %d, round %d and step %d is out of range", height, round, step)
	}
	return Position{Height: height, Round: round, Step: Step(step)}, nil
}
