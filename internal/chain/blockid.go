package chain

import (
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

// BlockID is the value of a vote: CometBFT's block ID plus the timestamp that the vote carries.
// On a Haltsafe chain Time is the block's time, and zero in a nil vote, so a vote has no free field.
// A stock CometBFT node puts its own clock there, in nil votes too.
type BlockID struct {
	Hash      Hash   `json:"hash"`
	PartsHash Hash   `json:"parts_hash"`
	PartCount uint32 `json:"part_count"`
	// Time is in nanoseconds since the Unix epoch.
	Time int64 `json:"time"`
}

// IsNil reports whether the ID names no block.
func (id BlockID) IsNil() bool { return id.Hash.IsZero() }

// Timestamp returns Time in UTC.
func (id BlockID) Timestamp() time.Time { return time.Unix(0, id.Time).UTC() }

func (id BlockID) String() string {
	if id.IsNil() {
		return "nil"
	}
	return fmt.Sprintf("%X", id.Hash[:6])
}

// Validate checks that the ID is either nil or complete.
func (id BlockID) Validate() error {
	if id.IsNil() != id.PartsHash.IsZero() || id.IsNil() != (id.PartCount == 0) {
		return fmt.Errorf("block ID with hash %v, parts hash %v and part count %d is neither nil nor complete",
			id.Hash, id.PartsHash, id.PartCount)
	}
	return nil
}

// ToComet converts the ID to CometBFT's type, which has no time.
func (id BlockID) ToComet() cmttypes.BlockID {
	if id.IsNil() {
		return cmttypes.BlockID{}
	}
	return cmttypes.BlockID{
		Hash: id.Hash[:], PartSetHeader: cmttypes.PartSetHeader{Total: id.PartCount, Hash: id.PartsHash[:]},
	}
}

// BlockIDFromComet combines a CometBFT block ID with the timestamp of the message that carries it.
func BlockIDFromComet(id cmttypes.BlockID, timestamp time.Time) (BlockID, error) {
	nanoseconds := timestamp.UnixNano()
	if !time.Unix(0, nanoseconds).Equal(timestamp) {
		return BlockID{}, fmt.Errorf("timestamp %v is outside the years 1678 to 2262", timestamp)
	}
	return newBlockID(id.Hash, id.PartSetHeader.Hash, id.PartSetHeader.Total, nanoseconds)
}

// ToProto converts the ID to its wire form, which is nil for the zero ID.
func (id BlockID) ToProto() *chainpb.BlockID {
	switch {
	case id == BlockID{}:
		return nil
	case id.IsNil():
		return &chainpb.BlockID{Time: id.Time}
	default:
		return &chainpb.BlockID{Hash: id.Hash[:], PartsHash: id.PartsHash[:], PartCount: id.PartCount, Time: id.Time}
	}
}

// BlockIDFromProto checks and converts a wire ID. Nil gives the zero ID.
func BlockIDFromProto(wire *chainpb.BlockID) (BlockID, error) {
	return newBlockID(wire.GetHash(), wire.GetPartsHash(), wire.GetPartCount(), wire.GetTime())
}

func newBlockID(hash, partsHash []byte, partCount uint32, nanoseconds int64) (BlockID, error) {
	id := BlockID{PartCount: partCount, Time: nanoseconds}
	if len(hash)+len(partsHash) > 0 {
		if err := errors.Join(CopyExact("block hash", id.Hash[:], hash),
			CopyExact("parts hash", id.PartsHash[:], partsHash)); err != nil {
			return BlockID{}, err
		}
		if id.IsNil() {
			return BlockID{}, errors.New("block hash is present but all zero")
		}
	}
	return id, id.Validate()
}
