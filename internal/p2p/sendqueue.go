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
}

// push reports whether the message fitted in its channel's limit.
func (queue *sendQueue) push(entry *registration, payload []byte) bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queued, cost := queue.queuedBytes[entry.channel], len(payload)+queueEntryOverhead
	if queued > 0 && queued+cost > entry.MaxQueueBytes {
		return false
	}
	queue.queuedBytes[entry.channel] += cost
	queue.messages[entry.Priority] = append(queue.messages[entry.Priority], queuedMessage{entry, payload})
	return true
}

// popFrame returns the message of the highest priority and removes its next frame from the queue.
func (queue *sendQueue) popFrame() (message queuedMessage, found bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for priority, messages := range queue.messages {
		if len(messages) == 0 {
			continue
		}
		message = messages[0]
		if len(message.remainder) > maxFrameBytes {
			messages[0].remainder = message.remainder[maxFrameBytes:]
			queue.queuedBytes[message.entry.channel] -= maxFrameBytes
			return message, true
		}
		queue.queuedBytes[message.entry.channel] -= len(message.remainder) + queueEntryOverhead
		if len(messages) == 1 {
			queue.messages[priority] = slices.Delete(messages, 0, 1) // Keeps the capacity for the next message.
		} else {
			messages[0] = queuedMessage{}
			queue.messages[priority] = messages[1:]
		}
		return message, true
	}
	return queuedMessage{}, false
}
