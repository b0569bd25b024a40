package link

import "time"

// Linux's defaults on a path with 1,500-byte packets.
const (
	maxPayloadBytes = 1448
	headerBytes     = 52
	minTimeout      = 200 * time.Millisecond
	maxTimeout      = 120 * time.Second
	minProbeTimeout = 2 * time.Millisecond
	// The send buffer grows by sendBufferPerPacket for each packet of the window.
	sendBufferPerPacket = 4608
	maxSendBufferBytes  = 4 << 20
)

// maxBurstPackets is the number of packets that are delivered and acknowledged together, as with
// receive offload. They hold one TLS record, so a receiver wakes no more often than it can make progress.
const maxBurstPackets = 12

// packet carries the bytes of a stream from offset start to offset end.
type packet struct {
	start, end int64
	// serial numbers a stream's transmissions.
	serial    int64
	arrival   time.Duration
	isDropped bool
}

// stream models one direction of a TCP connection, both of its ends included. It handles offsets, not data.
// The model knows which packets were dropped, and acts on that only when a real sender would find out.
type stream struct {
	model *model
	peer  int
	// onProgress is called when deliveredOffset or acknowledgedOffset has grown.
	onProgress func()

	// Each offset is at most the one before it, except that the last two are not ordered.
	writtenOffset, sentOffset, receivedOffset, deliveredOffset, acknowledgedOffset int64
	// outOfOrder maps the start of each received packet beyond receivedOffset to its end.
	outOfOrder map[int64]int64
	// dropped holds the losses that the sender has not detected yet, and lost those that it must retransmit.
	dropped, lost []packet
	lastSerial    int64
	inFlightCount int
	// A path does not reorder.
	lastArrival, lastAcknowledgement time.Duration

	cubic
	sendBufferBytes int
	// Until recoveryOffset is acknowledged, further losses belong to the same congestion event.
	recoveryOffset int64
	// The window grows only while it is used. These describe its use until usageOffset is acknowledged.
	usageOffset      int64
	maxInFlightCount int
	isWindowLimited  bool

	smoothedRoundTrip, roundTripVariation time.Duration
	lastSendTime, timerStart              time.Duration
	hasTimer                              bool
	timeoutCount                          int
	// isBacklogged is set while an acknowledgement would cause a transmission.
	isBacklogged bool
}

func (m *model) newStream(peer int, onProgress func()) *stream {
	return &stream{
		model: m, peer: peer, onProgress: onProgress, cubic: newCubic(), outOfOrder: map[int64]int64{},
		sendBufferBytes: initialWindow * sendBufferPerPacket, smoothedRoundTrip: m.getRoundTrip(peer),
	}
}

// addBytes appends byteCount bytes to the stream.
func (s *stream) addBytes(now time.Duration, byteCount int) {
	if s.acknowledgedOffset == s.writtenOffset {
		s.restartAfterIdle(now, now-s.lastSendTime, s.getRetransmissionTimeout())
		s.timerStart = now
	}
	s.writtenOffset += int64(byteCount)
	s.transmitPackets(now, 0)
}

func (s *stream) hasUnsentData() bool { return len(s.lost) > 0 || s.sentOffset < s.writtenOffset }

// transmitPackets sends what the window allows, and at least minCount packets.
func (s *stream) transmitPackets(now time.Duration, minCount int) {
	previousCount := s.inFlightCount
	limit := max(int(s.window), s.inFlightCount+minCount)
	for s.inFlightCount < limit && s.hasUnsentData() {
		s.transmitBurst(now, min(limit-s.inFlightCount, maxBurstPackets))
	}
	isLimited := s.inFlightCount >= int(s.window)
	isNewPeak := s.acknowledgedOffset >= s.usageOffset || !s.isWindowLimited && s.inFlightCount > s.maxInFlightCount
	if isLimited || s.inFlightCount > previousCount && isNewPeak {
		s.isWindowLimited = isLimited
		s.maxInFlightCount = s.inFlightCount
		s.usageOffset = s.writtenOffset
	}
	s.updateBacklog()
}

func (s *stream) updateBacklog() {
	isBacklogged := s.hasUnsentData() || len(s.dropped) > 0
	if isBacklogged && !s.isBacklogged {
		s.model.backloggedCount++
	} else if !isBacklogged && s.isBacklogged {
		s.model.backloggedCount--
	}
	s.isBacklogged = isBacklogged
}

func (s *stream) transmitBurst(now time.Duration, maxCount int) {
	newCount := int((s.writtenOffset - s.sentOffset + maxPayloadBytes - 1) / maxPayloadBytes)
	burst := make([]packet, min(maxCount, len(s.lost)+newCount))
	delay := s.model.drawDelay(now, s.peer)
	for index := range burst {
		next := &burst[index]
		if len(s.lost) > 0 {
			*next = s.lost[0]
			s.lost = s.lost[1:]
		} else {
			*next = packet{start: s.sentOffset, end: min(s.sentOffset+maxPayloadBytes, s.writtenOffset)}
			s.sentOffset = next.end
		}
		s.lastSerial++
		next.serial = s.lastSerial
		s.model.crossUplink(now, delay, next)
		s.lastArrival = max(s.lastArrival, roundEventTime(now, next.arrival))
	}
	s.inFlightCount += len(burst)
	s.lastSendTime = now
	s.model.timers.addEvent(s.lastArrival, func(arrival time.Duration) { s.receiveBurst(arrival, now, burst) })
}

// receiveBurst passes packets through the peer's downlink. Each run of received packets is acknowledged as one.
func (s *stream) receiveBurst(now, sendTime time.Duration, burst []packet) {
	receiveTime, reply := now, acknowledgement{sendTime: sendTime}
	for _, arrived := range burst {
		departure, isReceived := s.model.crossDownlink(s.peer, arrived)
		if !isReceived {
			s.dropped = append(s.dropped, arrived)
			s.scheduleDelivery(now, receiveTime, reply)
			reply.packetCount = 0
			continue
		}
		receiveTime = max(receiveTime, departure)
		reply.packetCount++
		reply.serial = arrived.serial
		s.reassemblePacket(arrived)
	}
	s.scheduleDelivery(now, receiveTime, reply)
	s.startTimer(now)
	s.updateBacklog()
}

// scheduleDelivery hands the bytes that are in order to the peer at receiveTime, and returns reply to the sender.
func (s *stream) scheduleDelivery(now, receiveTime time.Duration, reply acknowledgement) {
	if reply.packetCount == 0 {
		return
	}
	reply.offset = s.receivedOffset
	// A wait of about one quantum is not worth another wake-up. The link's capacity is used up all the same.
	if due := (receiveTime - maxQuantum/4).Truncate(maxQuantum); due > now {
		s.model.timers.addEvent(due, func(time.Duration) { s.deliverBytes(reply.offset) })
	} else {
		s.deliverBytes(reply.offset)
	}
	s.lastAcknowledgement = max(s.lastAcknowledgement, receiveTime+s.model.getReturnDelay(s.peer))
	s.model.acknowledgements.addEvent(s.lastAcknowledgement, func(at time.Duration) { s.handleAcknowledgement(at, reply) })
}

func (s *stream) reassemblePacket(received packet) {
	if received.start != s.receivedOffset {
		s.outOfOrder[received.start] = received.end
		return
	}
	for end, found := received.end, true; found; end, found = s.outOfOrder[end] {
		delete(s.outOfOrder, s.receivedOffset)
		s.receivedOffset = end
	}
}

func (s *stream) deliverBytes(offset int64) {
	if offset > s.deliveredOffset {
		s.deliveredOffset = offset
		s.onProgress()
	}
}

// acknowledgement reports the packets of one burst, the last of which has serial, and all bytes below offset.
type acknowledgement struct {
	sendTime       time.Duration
	packetCount    int
	serial, offset int64
}

func (s *stream) handleAcknowledgement(now time.Duration, reply acknowledgement) {
	deviation := now - reply.sendTime - s.smoothedRoundTrip
	s.roundTripVariation += (deviation.Abs() - s.roundTripVariation) / 4
	s.smoothedRoundTrip += deviation / 8
	s.inFlightCount -= reply.packetCount
	s.acknowledgedOffset = reply.offset
	s.timerStart = now
	s.timeoutCount = 0

	// A selective acknowledgement reveals every earlier loss (RFC 8985).
	lostCount := 0
	for lostCount < len(s.dropped) && s.dropped[lostCount].serial < reply.serial {
		lostCount++
	}
	if lostCount > 0 {
		s.markLost(lostCount)
	} else if s.canGrowWindow() {
		s.growWindow(now, s.smoothedRoundTrip, reply.packetCount)
		s.sendBufferBytes = min(max(s.sendBufferBytes, int(s.window)*sendBufferPerPacket), maxSendBufferBytes)
	}
	s.transmitPackets(now, min(lostCount, 1))
	s.onProgress()
}

func (s *stream) canGrowWindow() bool {
	if s.isInSlowStart() {
		return s.isWindowLimited || int(s.window) < 2*s.maxInFlightCount
	}
	return s.isWindowLimited && s.acknowledgedOffset >= s.recoveryOffset
}

// markLost queues the first count dropped packets for retransmission.
func (s *stream) markLost(count int) {
	s.lost = append(s.lost, s.dropped[:count]...)
	s.dropped = s.dropped[count:]
	s.inFlightCount -= count
	if s.acknowledgedOffset >= s.recoveryOffset {
		s.recoveryOffset = s.sentOffset
		s.reduceWindow()
	}
}

func (s *stream) getRetransmissionTimeout() time.Duration {
	return s.smoothedRoundTrip + max(4*s.roundTripVariation, minTimeout)
}

// getTimerDeadline returns the time of the tail loss probe, and after it those of the retransmission timeouts.
func (s *stream) getTimerDeadline() time.Duration {
	timeout := s.getRetransmissionTimeout()
	switch {
	case s.timeoutCount > 0:
		timeout = min(timeout<<min(s.timeoutCount-1, 10), maxTimeout)
	case s.inFlightCount > 1:
		timeout = min(timeout, 2*s.smoothedRoundTrip+minProbeTimeout)
	}
	return s.timerStart + timeout
}

func (s *stream) startTimer(now time.Duration) {
	if len(s.dropped) > 0 && !s.hasTimer {
		s.hasTimer = true
		// An acknowledgement can end the back-off, so a long timeout is checked in steps.
		s.model.timers.addEvent(min(max(s.getTimerDeadline(), now), now+s.getRetransmissionTimeout()), s.handleTimer)
	}
}

func (s *stream) handleTimer(now time.Duration) {
	s.hasTimer = false
	if len(s.dropped) > 0 && now >= s.getTimerDeadline() {
		if s.timeoutCount == 0 {
			s.markLost(1)
		} else {
			s.markLost(len(s.dropped))
			s.window = 1
		}
		s.timeoutCount++
		s.timerStart = now
		s.transmitPackets(now, 1)
	}
	s.startTimer(now)
}
