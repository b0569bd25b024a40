package votefeed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
)

// A message is its kind (1 byte) and a chainpb.Certificate.
const (
	// KindOwn holds the votes of the sender's keys.
	KindOwn byte = iota
	// KindForwarded holds those of others, in the flood or in repair.
	KindForwarded
)

const (
	// These bound a message, and keep it within mesh.MaxMessageBytes.
	maxMessageGroups = 256
	maxMessageVotes  = 2 * chain.MaxValidators
	// maxSummaries bounds those of an inventory.
	maxSummaries         = 32
	inventoryHeaderBytes = 20
)

// encodeVotes yields the bodies of as few messages as hold the groups that are not empty.
func encodeVotes(groups []*chain.VoteGroup) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var certificate chain.Certificate
		voteCount := 0
		for _, group := range groups {
			if len(certificate) == maxMessageGroups || voteCount+group.Len() > maxMessageVotes {
				if !yield(chain.MustMarshal(certificate.ToProto())) {
					return
				}
				certificate, voteCount = nil, 0
			}
			if group.Len() > 0 {
				certificate, voteCount = append(certificate, group), voteCount+group.Len()
			}
		}
		if len(certificate) > 0 {
			yield(chain.MustMarshal(certificate.ToProto()))
		}
	}
}

// unmarshalGroups returns groups that alias encoded.
func unmarshalGroups(encoded []byte, maxCount int) (*chainpb.Certificate, error) {
	wire := &chainpb.Certificate{}
	if err := protolimit.CheckElementCount(wire, encoded, maxCount); err != nil {
		return nil, err
	}
	return wire, wire.UnmarshalVTUnsafe(encoded)
}

func decodeVotes(message []byte) (kind byte, groups []*chain.VoteGroup, err error) {
	if len(message) == 0 || message[0] > KindForwarded {
		return 0, nil, errors.New("vote message has no known kind")
	}
	wire, err := unmarshalGroups(message[1:], maxMessageGroups)
	if err != nil {
		return 0, nil, err
	}
	groups, err = chain.CertificateFromProto(wire)
	return message[0], groups, err
}

// inventory is a node's section of a status: height, appliedHeight and round, big-endian, and a chainpb.Certificate
// without signatures.
type inventory struct {
	// height and round are those of consensus. appliedHeight is above height - 1 during a catch-up.
	height, appliedHeight int64
	round                 int32
	summaries             []*chain.VoteGroup
}

func (i inventory) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(i.height))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(i.appliedHeight))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(i.round))
	return append(buffer, chain.MustMarshal(chain.Certificate(i.summaries).ToProto())...)
}

func decodeInventory(section []byte) (inventory, error) {
	if len(section) < inventoryHeaderBytes {
		return inventory{}, fmt.Errorf("vote inventory has %d bytes, expected at least %d", len(section),
			inventoryHeaderBytes)
	}
	decoded := inventory{
		height: int64(binary.BigEndian.Uint64(section)), appliedHeight: int64(binary.BigEndian.Uint64(section[8:])),
		round: int32(binary.BigEndian.Uint32(section[16:])),
	}
	wire, err := unmarshalGroups(section[inventoryHeaderBytes:], maxSummaries)
	if err != nil {
		return inventory{}, err
	}
	for _, group := range wire.Groups {
		message, err := chain.MessageFromProto(group.Message)
		if err != nil {
			return inventory{}, err
		}
		if len(group.Signers) > chain.MaxValidators/8 || len(group.Signatures) > 0 {
			return inventory{}, fmt.Errorf("vote summary has %d bitmap and %d signature bytes, limits are %d and 0",
				len(group.Signers), len(group.Signatures), chain.MaxValidators/8)
		}
		decoded.summaries = append(decoded.summaries, &chain.VoteGroup{Message: message, Signers: group.Signers})
	}
	return decoded, nil
}
