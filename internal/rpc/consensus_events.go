package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// maxQueuedUpdates is how far a subscription to consensus events may fall behind before it is canceled.
	maxQueuedUpdates = 1024
	// maxRememberedMessages bounds the vote messages for which a subscription suppresses repeats.
	maxRememberedMessages = 256
)

// consensusEventTypes are the values of tm.event that are sent as they happen, and only to a query that names them.
var consensusEventTypes = []string{
	cmttypes.EventVote, cmttypes.EventNewRound, cmttypes.EventNewRoundStep, cmttypes.EventCompleteProposal,
}

// ConsensusPosition is where consensus stands at the height after State.
type ConsensusPosition struct {
	State   *chain.State
	Round   int32
	Step    chain.Step
	Decided bool
	// CompleteProposal is the proposed block of Round once the node holds it, and nil before.
	CompleteProposal chain.BlockID
}

type consensusUpdate struct {
	ConsensusPosition
	votes *chain.VoteGroup
}

// consensusFeed queues updates for each subscription.
type consensusFeed struct {
	subscriberCount atomic.Int32
	mutex           sync.Mutex
	// queues tells of each queue whether it takes votes. Any other takes changes of the position.
	queues   map[chan consensusUpdate]bool
	position ConsensusPosition
}

// HasConsensusSubscribers reports whether NotifyConsensus has any effect.
func (s *Server) HasConsensusSubscribers() bool { return s.consensus.subscriberCount.Load() > 0 }

// NotifyConsensus reports the position, and verified votes or nil. Both may repeat. It never waits for a client.
func (s *Server) NotifyConsensus(position ConsensusPosition, votes *chain.VoteGroup) {
	feed := &s.consensus
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	hasMoved := position != feed.position
	feed.position = position
	for queue, takesVotes := range feed.queues {
		if takesVotes && votes != nil || !takesVotes && hasMoved {
			select {
			case queue <- consensusUpdate{position, votes}:
			default:
				delete(feed.queues, queue)
				close(queue)
			}
		}
	}
}

func (f *consensusFeed) addQueue(takesVotes bool) (queue chan consensusUpdate, remove func()) {
	queue = make(chan consensusUpdate, maxQueuedUpdates)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.queues == nil {
		f.queues = map[chan consensusUpdate]bool{}
	}
	f.queues[queue] = takesVotes
	f.subscriberCount.Add(1)
	return queue, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.queues, queue)
		if f.subscriberCount.Add(-1) == 0 {
			f.position = ConsensusPosition{}
		}
	}
}

// streamConsensusEvents sends the matching events of each update, until an error.
func (s *Server) streamConsensusEvents(ctx context.Context, current *subscription, queue <-chan consensusUpdate) error {
	cursor := consensusCursor{eventType: current.filter.eventType, sentVotes: map[chain.Message]chain.Bitmap{}}
	for {
		var update consensusUpdate
		select {
		case <-ctx.Done():
			return ctx.Err()
		case update = <-queue:
		}
		if update.State == nil {
			return fmt.Errorf("slow client: over %d consensus updates are queued", maxQueuedUpdates)
		}
		events := cursor.listEventData(update)
		if len(events) == 0 {
			continue
		}
		var encodedEvents [][]byte
		err := s.transport.RunOnWorker(ctx, "subscribe", func() (err error) {
			for _, data := range events {
				candidate := newEvent(cursor.eventType, nil, deferEncoding(data))
				if current.filter.matchesBlockEvent(candidate) {
					encoded, encodeErr := candidate.encode()
					encodedEvents, err = append(encodedEvents, encoded), errors.Join(err, encodeErr)
				}
			}
			return err
		})
		if err == nil && len(encodedEvents) > 0 {
			err = current.connection.SendResults(ctx, current.requestID, current.prefix, encodedEvents)
		}
		if err != nil {
			return err
		}
	}
}

// consensusCursor turns updates into the events of one type, each once.
type consensusCursor struct {
	eventType string
	last      ConsensusPosition
	sentVotes map[chain.Message]chain.Bitmap
}

func (c *consensusCursor) listEventData(update consensusUpdate) []cmttypes.TMEventData {
	if c.eventType == cmttypes.EventVote {
		return c.listNewVotes(update.State, update.votes)
	}
	last := c.last
	c.last = update.ConsensusPosition
	height, round, step := update.State.Height+1, update.Round, getCometStep(update.Step, update.Decided)
	isNewRound := last.State != update.State || last.Round != round
	switch {
	case c.eventType == cmttypes.EventNewRound && isNewRound:
		return []cmttypes.TMEventData{cmttypes.EventDataNewRound{
			Height: height, Round: round, Step: cstypes.RoundStepNewRound.String(),
			Proposer: describeProposer(update.State.Validators, round),
		}}
	case c.eventType == cmttypes.EventNewRoundStep && (isNewRound || step != getCometStep(last.Step, last.Decided)):
		return []cmttypes.TMEventData{cmttypes.EventDataRoundState{Height: height, Round: round, Step: step.String()}}
	case c.eventType == cmttypes.EventCompleteProposal && !update.CompleteProposal.IsNil() &&
		(isNewRound || last.CompleteProposal != update.CompleteProposal):
		return []cmttypes.TMEventData{cmttypes.EventDataCompleteProposal{
			Height: height, Round: round, Step: step.String(), BlockID: update.CompleteProposal.ToComet(),
		}}
	}
	return nil
}

// listNewVotes omits skips, which CometBFT does not have.
func (c *consensusCursor) listNewVotes(state *chain.State, votes *chain.VoteGroup) (events []cmttypes.TMEventData) {
	validators := state.GetSigners(votes.Height)
	if validators == nil || votes.Step == chain.StepSkip {
		return nil
	}
	if len(c.sentVotes) >= maxRememberedMessages {
		c.removeOldestMessage()
	}
	sent := c.sentVotes[votes.Message]
	for index, signature := range votes.All() {
		if !sent.Has(index) {
			sent.Set(index)
			vote := validators.ToCometVote(index, chain.SignedMessage{Message: votes.Message, Signature: signature})
			events = append(events, cmttypes.EventDataVote{Vote: vote})
		}
	}
	c.sentVotes[votes.Message] = sent
	return events
}

func (c *consensusCursor) removeOldestMessage() {
	var oldest *chain.Message
	for message := range c.sentVotes {
		if oldest == nil || message.Compare(oldest.Position) < 0 {
			oldest = &message
		}
	}
	delete(c.sentVotes, *oldest)
}
