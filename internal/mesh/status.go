package mesh

import (
	"encoding/binary"
	"fmt"
	"time"
)

// A status is the sender's load in percent plus any fullDownlinkFlag (1 byte), its status interval in intervalUnit
// (1 byte) and its time in milliseconds or noStatusTime (4 bytes, big-endian), followed by one frame for
// each protocol.
const (
	statusHeaderBytes = 6
	fullDownlinkFlag  = 0x80
	intervalUnit      = 10 * time.Millisecond
)

// The range of the status interval, and its initial value.
const (
	MinStatusInterval     = 50 * time.Millisecond
	DefaultStatusInterval = 250 * time.Millisecond
	MaxStatusInterval     = 2 * time.Second
)

// SetStatusInterval sets the longest time between two statuses to one peer. Each status announces it, so a longer
// interval makes no peer count this node as silent.
func (m *Mesh) SetStatusInterval(interval time.Duration) {
	m.statusInterval = min(max(interval, MinStatusInterval), MaxStatusInterval).Truncate(intervalUnit)
	for _, peer := range m.peers {
		if peer.statusAt > m.now+m.statusInterval {
			m.SendStatus(peer, time.Duration(m.Random.Int64N(int64(m.statusInterval))))
		}
	}
}

// SendStatus makes the next status for a peer leave within maxDelay.
func (m *Mesh) SendStatus(to *Peer, maxDelay time.Duration) {
	to.statusAt = min(to.statusAt, m.now+maxDelay)
}

func (m *Mesh) queueStatus(to *Peer) {
	status := append(m.statusBuffer[:0], byte(100*min(m.Self.Load, 1)), byte(m.statusInterval/intervalUnit))
	if m.IsDownlinkFull() {
		status[0] |= fullDownlinkFlag
	}
	status = binary.BigEndian.AppendUint32(status, m.getStatusTime())
	for id, protocol := range m.protocols {
		if protocol != nil {
			m.sectionBuffer = protocol.AppendStatus(m.sectionBuffer[:0], to)
			status = append(appendFrameHeader(status, ProtocolID(id), len(m.sectionBuffer)), m.sectionBuffer...)
		}
	}
	m.statusBuffer = status
	to.outbox.queueFrame(protocolStatus, status)
	// The jitter spreads the statuses of peers that connected together.
	to.statusAt = m.now + m.statusInterval - time.Duration(m.Random.Int64N(int64(m.statusInterval/16)))
}

func (m *Mesh) handleStatus(from *Peer, status []byte) error {
	if len(status) < statusHeaderBytes {
		return errTruncated
	}
	loadPercent, interval := status[0]&^fullDownlinkFlag, time.Duration(status[1])*intervalUnit
	if loadPercent > 100 || interval < MinStatusInterval || interval > MaxStatusInterval {
		return fmt.Errorf("status has load %d%% and interval %v, expected at most 100%% and %v to %v", loadPercent,
			interval, MinStatusInterval, MaxStatusInterval)
	}
	from.Load, from.statusInterval = float64(loadPercent)/100, interval
	from.HasFullDownlink = status[0]&fullDownlinkFlag != 0
	from.markHeard()
	from.transit.recordStatus(binary.BigEndian.Uint32(status[2:]), m.now)
	m.updateDownlink()
	for frames := status[statusHeaderBytes:]; len(frames) > 0; {
		protocol, section, remainder, err := cutFrame(frames)
		if err == nil && m.protocols[protocol] != nil {
			err = m.protocols[protocol].HandleStatus(from, section)
		}
		if err != nil {
			return err
		}
		frames = remainder
	}
	return nil
}

func (p *Peer) markHeard() {
	if p.statusInterval != 0 {
		p.usableUntil = p.mesh.now + p.statusInterval + silenceMargin
	}
}
