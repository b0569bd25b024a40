package node

import (
	"encoding/binary"

	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/routing"
)

// slowBuildNotice is sent in big-endian order.
type slowBuildNotice struct {
	Height int64
	Round  int32
}

// announceSlowBuild tells all nodes that an external application is slow, and has not hung. They heed only
// a notice from the round's proposer. It requires the mutex.
func (n *node) announceSlowBuild(event consensus.BlockBuilt) {
	if n.config.ProxyApp == "" || event.Duration <= consensus.DefaultTimeouts().Propose {
		return
	}
	validators := n.height.State.Validators
	proposer := validators.At(validators.ProposerAt(event.Round)).Address
	n.startTask(func() error {
		payload, err := binary.Append(nil, binary.BigEndian, slowBuildNotice{event.Height, event.Round})
		n.network.SendMessage(routing.Message{Topic: slowBuildTopic, From: proposer, Payload: payload})
		return err
	})
}

func (h networkHandler) handleSlowBuild(message routing.Message) error {
	var notice slowBuildNotice
	if _, err := binary.Decode(message.Payload, binary.BigEndian, &notice); err != nil {
		return err
	}
	h.dispatchEvent(consensus.SlowBuild{Height: notice.Height, Round: notice.Round, Proposer: message.From})
	return nil
}
