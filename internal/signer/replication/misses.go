package replication

import (
	"cmp"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// precommitWindow is the number of heights whose precommit is remembered. A commit is read within eleven.
	precommitWindow = 32
	// maxClassifiedCount bounds the heights of one run of missed blocks that get a cause.
	maxClassifiedCount = 4096
	// maxReasonBytes bounds the reason of a missed block.
	maxReasonBytes = 512
)

// missCounter follows one key's requests and signatures, to say why the chain lacks one. It affects no decision.
type missCounter struct {
	counts protocol.MissCounts
	// firstHeight is the first that this process has seen from its start, or zero.
	firstHeight int64
	// precommits is indexed by height modulo precommitWindow.
	precommits [precommitWindow]struct {
		height int64
		cause  protocol.MissCause
	}
	// proposal is the key's latest. proposalCause is MissUnknown once its round has ended.
	proposal      chain.Position
	proposalCause protocol.MissCause
	times         precommitTimes
	// peerMarks is indexed by replica.
	peerMarks [protocol.MaxReplicas]peerMark
}

// noteRequest records that a node has asked this replica or a peer for message.
func (c *missCounter) noteRequest(message chain.Message) {
	c.noteMessage(message, protocol.MissNotSigned)
}

// noteIssued records that a majority holds message.
func (c *missCounter) noteIssued(message chain.Message) {
	c.endProposal(message.Position)
	if message.Block.IsNil() {
		c.noteMessage(message, protocol.MissSignedNil)
	} else {
		c.noteMessage(message, protocol.MissSignedLate)
	}
}

// endProposal counts the key's latest proposal if position, which the key has reached, shows that it was lost. A signed
// one counts as committed unless the key has entered a later round of its height.
func (c *missCounter) endProposal(position chain.Position) {
	if c.proposalCause == protocol.MissUnknown ||
		protocol.CompareRounds(position.Height, position.Round, c.proposal.Height, c.proposal.Round) <= 0 {
		return
	}
	if c.proposalCause == protocol.MissNotSigned || position.Height == c.proposal.Height {
		c.counts.Proposals[c.proposalCause]++
	}
	c.proposalCause = protocol.MissUnknown
}

// noteMessage takes the cause that would apply if the chain lacked message.
func (c *missCounter) noteMessage(message chain.Message, cause protocol.MissCause) {
	c.firstHeight = cmp.Or(c.firstHeight, message.Height+1)
	switch order := message.Compare(c.proposal); {
	case message.Step == chain.StepPrecommit:
		precommit := &c.precommits[message.Height%precommitWindow]
		if message.Height > precommit.height {
			precommit.height, precommit.cause = message.Height, cause
		} else if message.Height == precommit.height {
			precommit.cause = max(precommit.cause, cause)
		}
	case message.Step != chain.StepProposal || message.Height < c.firstHeight:
	case order > 0:
		c.endProposal(message.Position)
		c.proposal, c.proposalCause = message.Position, cause
	case order == 0 && c.proposalCause != protocol.MissUnknown:
		c.proposalCause = max(c.proposalCause, cause)
	}
}

// findCause explains why the commit of height lacks the key.
func (c *missCounter) findCause(height int64) protocol.MissCause {
	switch precommit := c.precommits[height%precommitWindow]; {
	case c.firstHeight == 0 || height < c.firstHeight || precommit.height > height:
		return protocol.MissUnknown
	case precommit.height < height:
		return protocol.MissNeverRequested
	default:
		return precommit.cause
	}
}

func (c *missCounter) countBlocks(firstHeight, lastHeight int64) {
	count := max(0, lastHeight-firstHeight+1)
	for offset := range min(count, maxClassifiedCount) {
		c.counts.Blocks[c.findCause(lastHeight-offset)]++
	}
	c.counts.Blocks[protocol.MissUnknown] += max(0, count-maxClassifiedCount)
}

// addMissed extends the list of missed blocks. Both nodes of a key report them, and the first reason stays.
func (k *keyState) addMissed(run protocol.MissedBlocks) {
	var knownHeight int64
	if len(k.missed) > 0 {
		knownHeight = k.missed[len(k.missed)-1].LastHeight
	}
	if run.LastHeight <= max(0, knownHeight) {
		return
	}
	k.misses.countBlocks(max(run.FirstHeight, knownHeight+1, 1), run.LastHeight)
	run.Reason = run.Reason[:min(len(run.Reason), maxReasonBytes)]
	k.missed = protocol.AppendMissedBlocks(k.missed, run)
}

// peerMark is the height of a peer's mark. It holds while the peer's later votes arrive, that is, until the next
// resynchronization.
type peerMark struct {
	height                 int64
	resynchronizationCount uint64
}

func (c *missCounter) notePeerMark(peer *peer, height int64) {
	c.peerMarks[peer.index] = peerMark{max(height, c.peerMarks[peer.index].height), peer.resynchronizationCount}
}

// notePeerVote takes a vote above the highest commit for the peer's mark. The frame of a repeated vote, which may be
// far below that mark, brings a later commit.
func (k *keyState) notePeerVote(peer *peer, vote *protocol.PeerVote) {
	if vote.Refusal == 0 && vote.Height > k.chain.certificates[protocol.KindCommit].Height {
		k.misses.notePeerMark(peer, vote.Height)
	}
}

// addSkipped counts the heights of run that are above the current marks of a majority. Any other may have a vote that
// another node has requested.
func (r *Replica) addSkipped(key *keyState, run protocol.MissedBlocks) {
	group, markCount := key.GetGroupAt(run.LastHeight), 1
	run.FirstHeight = max(run.FirstHeight, key.GetHighWaterMark().Height+1, group.GetFirstHeight())
	for _, peer := range r.peers {
		mark := key.misses.peerMarks[peer.index]
		run.FirstHeight = max(run.FirstHeight, mark.height+1)
		if r.canSignWith(group, peer) && mark.resynchronizationCount == peer.resynchronizationCount {
			markCount++
		}
	}
	if run.FirstHeight <= run.LastHeight && group.IsMember() && protocol.IsMajority(markCount, r.config.Count) {
		key.addMissed(run)
	}
}

// stockMissReasons is indexed by MissCause. A commit holds a precommit for nil too.
var stockMissReasons = [protocol.MissCauseCount]string{
	protocol.MissUnknown:        "the precommit was not requested, or reached the next proposer too late",
	protocol.MissNeverRequested: "no node asked for the precommit",
	protocol.MissNotSigned:      "the precommit was requested, but not signed",
	protocol.MissSignedNil:      "the key precommitted nil too late, or in another round",
	protocol.MissSignedLate:     "the precommit was signed, but reached the next proposer too late",
}
