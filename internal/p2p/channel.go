package p2p

import (
	"fmt"
	"sync/atomic"
)

// Channel identifies the protocol of a message. Channel 0 is the transport's own.
type Channel uint8

const controlChannel Channel = 0

const channelCount = 32

// Priority orders the channels. PriorityHigh is sent at once, and the others as fast as the uplink carries them.
type Priority uint8

// The priorities, highest first.
const (
	PriorityHigh Priority = iota
	PriorityNormal
	PriorityLow
)

// Limits configures one channel. Each limit applies per peer.
type Limits struct {
	// Name labels the channel's metrics. It defaults to the channel number.
	Name     string
	Priority Priority
	// MaxMessageBytes bounds a message. A peer that sends a larger one is disconnected.
	MaxMessageBytes int
	// MaxQueueBytes bounds the unsent messages. Send drops a message that does not fit, unless
	// the queue is empty.
	MaxQueueBytes int
	// ReusePayload lets the transport overwrite a payload once the handler has returned.
	ReusePayload bool
}

// Handler processes one message on the read goroutine of the peer that sent it, so it must not
// block. An error marks the message as invalid: the peer is told why and disconnected.
type Handler func(from ID, payload []byte) error

// Counters are the totals of one channel over all peers. Byte counts cover payloads only, and BytesReceived
// includes messages that are still arriving.
type Counters struct {
	MessagesSent, MessagesReceived, BytesSent, BytesReceived, Dropped uint64
}

type registration struct {
	Limits
	channel Channel
	handler func(from *Peer, payload []byte) error

	messagesSent, messagesReceived, bytesSent, bytesReceived, dropped atomic.Uint64
}

// Register installs the handler of a channel from 1 to 31. It must precede Run.
func (h *Host) Register(channel Channel, limits Limits, handler Handler) {
	h.RegisterPerConnection(channel, limits, func(from *Peer, payload []byte) error { return handler(from.ID, payload) })
}

// RegisterPerConnection is Register for a protocol that keeps state for each connection. A message can still arrive
// after its connection was replaced, which Peer.IsSameConnection shows. handler must not modify from.
func (h *Host) RegisterPerConnection(channel Channel, limits Limits, handler func(from *Peer, payload []byte) error) {
	if channel >= channelCount || h.channels[channel] != nil {
		panic(fmt.Sprintf("p2p channel %d is already registered or above %d", channel, channelCount-1))
	}
	if limits.Name == "" {
		limits.Name = fmt.Sprint(channel)
	}
	h.channels[channel] = &registration{Limits: limits, channel: channel, handler: handler}
}

// Counters returns the totals of each registered channel.
func (h *Host) Counters() map[Channel]Counters {
	totals := map[Channel]Counters{}
	for _, entry := range h.channels {
		if entry != nil {
			totals[entry.channel] = Counters{
				entry.messagesSent.Load(), entry.messagesReceived.Load(), entry.bytesSent.Load(), entry.bytesReceived.Load(),
				entry.dropped.Load(),
			}
		}
	}
	return totals
}
