package interchange

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// parseInteger reads a required field, which may be a JSON number or a string.
func parseInteger(field string, number json.Number, maximum int64) (int64, error) {
	value, err := strconv.ParseInt(string(number), 10, 64)
	switch {
	case number == "":
		return 0, fmt.Errorf("field %q is missing", field)
	case err != nil || value < 0 || value > maximum:
		return 0, fmt.Errorf("field %q is %.40s, expected an integer from 0 to %d", field, number, maximum)
	}
	return value, nil
}

// roundFields are the height and round that every format has. The limit of the
// height leaves room for the position after it.
type roundFields struct {
	Height json.Number `json:"height"`
	Round  json.Number `json:"round"`
}

func (f roundFields) parsePosition(step chain.Step) (chain.Position, error) {
	height, heightErr := parseInteger("height", f.Height, math.MaxInt64-1)
	round, roundErr := parseInteger("round", f.Round, math.MaxInt32)
	return chain.Position{Height: height, Round: int32(round), Step: step}, errors.Join(heightErr, roundErr)
}

// parseNumberedPosition reads a position whose step is numbered as in FilePV.
func (f roundFields) parseNumberedPosition(step json.Number) (chain.Position, error) {
	stepNumber, stepErr := parseInteger("step", step, int64(chain.StepPrecommit))
	position, err := f.parsePosition(chain.Step(stepNumber))
	return position, errors.Join(err, stepErr)
}

// getClosedPosition returns the highest slot that history closes, for formats
// that have neither skips nor burns.
func getClosedPosition(history protocol.ProtectionState) chain.Position {
	position := history.HighWaterMark
	position.Step = min(position.Step, chain.StepPrecommit)
	if burned := (chain.Position{
		Height: history.FencedRounds.Height + 1, Step: chain.StepPrecommit,
	}); history.FencedRounds.Height > 0 &&
		burned.Compare(position) > 0 {
		return burned
	}
	return position
}

func getNextPosition(position chain.Position) chain.Position {
	switch {
	case position.Step < chain.StepPrecommit:
		position.Step++
		return position
	case position.Round == math.MaxInt32:
		return chain.Position{Height: position.Height + 1, Step: chain.StepProposal}
	default:
		return chain.Position{Height: position.Height, Round: position.Round + 1, Step: chain.StepProposal}
	}
}
