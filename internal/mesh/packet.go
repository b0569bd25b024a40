package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A packet is the number of newly acknowledged bytes plus any reportFlag (4 bytes, big-endian), followed by frames. A
// frame is a ProtocolID (1 byte), a uvarint length and a message.
const (
	packetHeaderBytes = 4
	// outboxSlackBytes is spare capacity, so that a status rarely moves the packet that it joins.
	outboxSlackBytes = 256
	// reportFlag is set once half of the bulk window is used. The receiver then acknowledges without waiting for another
	// packet, if it has received minReportBytes.
	reportFlag     = 1 << 31
	minReportBytes = minWindowBytes / 4
)

var errTruncated = errors.New("truncated mesh packet")

// Send copies the concatenation of parts into the next packet for a peer, which leaves within maxDelay. A longer
// delay lets more messages share a packet. With a delay of zero, it leaves after the current events.
func (m *Mesh) Send(to *Peer, protocol ProtocolID, maxDelay time.Duration, parts ...[]byte) {
	m.queueMessage(to, &to.outbox, protocol, maxDelay, parts)
}

// SendUrgent is Send for the small messages that consensus waits for. They keep their order among themselves, and may
// overtake those of Send and statuses, which never overtake them.
func (m *Mesh) SendUrgent(to *Peer, protocol ProtocolID, maxDelay time.Duration, parts ...[]byte) {
	m.queueMessage(to, &to.urgentOutbox, protocol, maxDelay, parts)
}

func (m *Mesh) queueMessage(to *Peer, box *outbox, protocol ProtocolID, maxDelay time.Duration, parts [][]byte) {
	if to.isClosed || m.IsWithheld != nil && m.IsWithheld(protocol, parts[0]) {
		return
	}
	to.unacknowledgedBytes += box.queueFrame(protocol, parts...)
	to.flushAt = min(to.flushAt, m.now+maxDelay)
	if !to.HasWindow() {
		to.flushAt = m.now
	}
	if to.unacknowledgedBytes > MaxUnacknowledgedBytes {
		m.Disconnect(to, fmt.Errorf("%w: %d bytes are unacknowledged, limit is %d", ErrUnresponsive, to.unacknowledgedBytes,
			MaxUnacknowledgedBytes))
	}
}

// outbox is a packet under construction, or nil.
type outbox []byte

// queueFrame returns the size of the frame.
func (o *outbox) queueFrame(protocol ProtocolID, parts ...[]byte) int {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size > MaxMessageBytes {
		panic(fmt.Sprintf("message of protocol %d has %d bytes, limit is %d", protocol, size, MaxMessageBytes))
	}
	start := max(len(*o), packetHeaderBytes)
	if cap(*o) < start+1+binary.MaxVarintLen32+size {
		*o = slices.Grow(*o, size+outboxSlackBytes)
	}
	*o = appendFrameHeader((*o)[:start], protocol, size)
	for _, part := range parts {
		*o = append(*o, part...)
	}
	return len(*o) - start
}

func appendFrameHeader(buffer []byte, protocol ProtocolID, size int) []byte {
	return binary.AppendUvarint(append(buffer, byte(protocol)), uint64(size))
}

// cutFrame requires that frames is not empty.
func cutFrame(frames []byte) (protocol ProtocolID, message, remainder []byte, err error) {
	size, sizeBytes := binary.Uvarint(frames[1:])
	if sizeBytes <= 0 || size > uint64(len(frames)-1-sizeBytes) {
		return 0, nil, nil, errTruncated
	}
	if protocol = ProtocolID(frames[0]); protocol >= protocolCount || size > MaxMessageBytes {
		return 0, nil, nil, fmt.Errorf("message has protocol %d and %d bytes, limits are %d and %d", protocol, size,
			protocolCount-1, MaxMessageBytes)
	}
	body := frames[1+sizeBytes:]
	return protocol, body[:size:size], body[size:], nil
}

// flushPeer empties both outboxes, so that the transport can join them in one write.
func (m *Mesh) flushPeer(to *Peer) {
	// A status that is half due joins this write, which saves one of its own. It must be nearly due to join urgent
	// messages: those go to all peers at once, and repair needs statuses that are spread over time.
	maxAdvance := m.statusInterval / 2
	if len(to.outbox) == 0 {
		maxAdvance = m.statusInterval / 8
	}
	if to.statusAt-maxAdvance <= m.now || len(to.outbox)+len(to.urgentOutbox) == 0 {
		m.queueStatus(to)
	}
	if m.BeforeFlush != nil {
		m.BeforeFlush(to)
	}
	m.sendPacket(to, to.urgentOutbox, true)
	m.sendPacket(to, to.outbox, false)
	to.outbox, to.urgentOutbox, to.flushAt = nil, nil, Never
}

func (m *Mesh) sendPacket(to *Peer, packet []byte, isUrgent bool) {
	if len(packet) > 0 {
		header := uint32(to.unreportedBytes)
		if 2*to.unacknowledgedBytes >= to.getBulkWindowBytes() {
			header |= reportFlag
		}
		binary.BigEndian.PutUint32(packet, header)
		to.unreportedBytes = 0
		m.uplinkFreeAt = max(m.uplinkFreeAt, m.now) + time.Duration(float64(len(packet))/m.Self.UplinkRate*1e9)
		m.driver.SendPacket(to.ID, packet, isUrgent)
	}
}

// HandlePacket is the driver's event for a packet, which must never be modified. It ignores an unknown sender.
func (m *Mesh) HandlePacket(from NodeID, packet []byte) {
	if peer := m.peersByID[from]; peer != nil && !peer.isClosed {
		if err := m.dispatchPacket(peer, packet); err != nil {
			m.Disconnect(peer, err)
		}
	}
}

func (m *Mesh) dispatchPacket(from *Peer, packet []byte) error {
	if len(packet) <= packetHeaderBytes {
		return errTruncated
	}
	header := binary.BigEndian.Uint32(packet)
	acknowledgedBytes := int(header &^ reportFlag)
	if acknowledgedBytes > from.unacknowledgedBytes {
		return fmt.Errorf("packet acknowledges %d bytes of %d", acknowledgedBytes, from.unacknowledgedBytes)
	}
	from.markHeard()
	for frames := packet[packetHeaderBytes:]; len(frames) > 0 && !from.isClosed; {
		protocol, message, remainder, err := cutFrame(frames)
		switch {
		case err != nil:
		case !from.frameLimiter.AllowN(m.GetClock(), 1):
			err = fmt.Errorf("peer sends over %d messages a second, beyond a burst of %d", MaxFramesPerSecond, MaxFrameBurst)
		case protocol == protocolStatus:
			err = m.handleStatus(from, message)
		case m.protocols[protocol] == nil:
			err = fmt.Errorf("protocol %d is not registered", protocol)
		default:
			from.unreportedBytes += len(frames) - len(remainder)
			err = m.protocols[protocol].HandleMessage(from, message)
		}
		if err != nil {
			return err
		}
		frames = remainder
	}
	if header&reportFlag != 0 && from.unreportedBytes >= minReportBytes {
		from.flushAt = m.now
	}
	hadWindow, hadBulkWindow := from.HasWindow(), from.HasBulkWindow()
	if from.acknowledgeBytes(acknowledgedBytes); !hadWindow && from.HasWindow() || !hadBulkWindow && from.HasBulkWindow() {
		m.notifyProtocols(Protocol.ResumeSending, from)
	}
	return nil
}
