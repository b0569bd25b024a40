package p2p

import (
	"slices"
	"sync"
)

// queueEntryOverhead is charged per message, so that empty messages cannot grow a queue without bound.
const queueEntryOverhead = 64

type queuedMessage struct {
	entry *registration
	// remainder is the part of the payload that no frame has carried yet.
	remainder []byte
}

// sendQueue holds the unsent messages of one connection, first in, first out within a priority.
type sendQueue struct {
	mutex       sync.Mutex
	messages    [PriorityLow + 1][]queuedMessage
	queuedBytes [channelCount]int
	// releasedFrames counts, per priority, the frames that the pacer has released and popFrame has not returned.
	releasedFrames [PriorityLow + 1]int
}

func (q *sendQueue) release(priority Priority, frameCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releasedFrames[priority] += frameCount
}

// push reports whether the message fitted in its channel's limit.
func (q *sendQueue) push(entry *registration, payload []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued, cost := q.queuedBytes[entry.channel], len(payload)+queueEntryOverhead
	if queued > 0 && queued+cost > entry.MaxQueueBytes {
		return false
	}
	q.queuedBytes[entry.channel] += cost
	q.messages[entry.Priority] = append(q.messages[entry.Priority], queuedMessage{entry, payload})
	return true
}

// popFrame returns the released message of the highest priority, and removes its next frame from the queue.
func (q *sendQueue) popFrame() (message queuedMessage, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for priority, messages := range q.messages {
		if q.releasedFrames[priority] == 0 {
			continue
		}
		q.releasedFrames[priority]--
		message = messages[0]
		if len(message.remainder) > maxFrameBytes {
			messages[0].remainder = message.remainder[maxFrameBytes:]
			q.queuedBytes[message.entry.channel] -= maxFrameBytes
			return message, true
		}
		q.queuedBytes[message.entry.channel] -= len(message.remainder) + queueEntryOverhead
		if len(messages) == 1 {
			q.messages[priority] = slices.Delete(messages, 0, 1) // Keeps the capacity for the next message.
		} else {
			messages[0] = queuedMessage{}
			q.messages[priority] = messages[1:]
		}
		return message, true
	}
	return queuedMessage{}, false
}
