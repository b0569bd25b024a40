package mesh_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const roundTrip = 20 * time.Millisecond

// recorder is a protocol with at most one peer. It sends remainingCount numbered messages as a cursor does.
type recorder struct {
	*meshtest.Node
	peer                                   *mesh.Peer
	messages                               [][]byte
	statusCount, sentCount, remainingCount int
}

func (r *recorder) AddPeer(peer *mesh.Peer) { r.peer = peer }
func (r *recorder) RemovePeer(*mesh.Peer)   { r.peer = nil }

func (r *recorder) AppendStatus(buffer []byte, _ *mesh.Peer) []byte { return append(buffer, 1) }

func (r *recorder) HandleStatus(_ *mesh.Peer, section []byte) error {
	r.statusCount += len(section)
	return nil
}

func (r *recorder) HandleMessage(_ *mesh.Peer, message []byte) error {
	r.messages = append(r.messages, message)
	return nil
}

func (r *recorder) ResumeSending(to *mesh.Peer) {
	for ; r.remainingCount > 0 && to.HasWindow(); r.remainingCount-- {
		r.sendMessage(0, 64<<10)
	}
}

func (r *recorder) sendMessage(maxDelay time.Duration, paddingBytes int) {
	number := binary.BigEndian.AppendUint32(nil, uint32(r.sentCount))
	r.Mesh.Send(r.peer, mesh.ProtocolTrees, maxDelay, number, make([]byte, paddingBytes))
	r.sentCount++
}

func (r *recorder) checkMessages(t *testing.T, expectedCount int) {
	t.Helper()
	if len(r.messages) != expectedCount {
		t.Fatalf("%d messages arrived, expected %d", len(r.messages), expectedCount)
	}
	for index, message := range r.messages {
		if number := binary.BigEndian.Uint32(message); int(number) != index {
			t.Fatalf("message %d has number %d", index, number)
		}
	}
}

func connectPair() (network *meshtest.Network, sender, receiver *recorder) {
	network, sender, receiver = meshtest.NewNetwork(1), &recorder{}, &recorder{}
	for _, protocol := range []*recorder{sender, receiver} {
		protocol.Node = network.AddNode(meshtest.NodeOptions{}, func(node *mesh.Mesh) {
			node.Register(mesh.ProtocolTrees, protocol)
		})
	}
	network.Connect(sender.Node, receiver.Node, roundTrip)
	network.Run(roundTrip)
	return network, sender, receiver
}

func TestMessagesAndStatusShareOnePacket(t *testing.T) {
	network, sender, receiver := connectPair()
	sender.Call(func() { sender.sendMessage(time.Hour, 10) })
	sender.Call(func() { sender.sendMessage(150*time.Millisecond, 10) })
	network.Run(150 * time.Millisecond)
	receiver.checkMessages(t, 0)
	network.Run(100 * time.Millisecond)
	receiver.checkMessages(t, 2)
	if sender.SentPackets != 2 || receiver.statusCount != 2 {
		t.Fatalf("%d packets carried %d statuses, expected 2 and 2", sender.SentPackets, receiver.statusCount)
	}
}

func TestUrgentMessageOvertakesQueuedData(t *testing.T) {
	network, sender, receiver := connectPair()
	sender.Call(func() { sender.sendMessage(0, 1<<20) })
	sender.Call(func() { sender.Mesh.SendUrgent(sender.peer, mesh.ProtocolTrees, 0, []byte("urgent")) })
	network.Run(roundTrip)
	if len(receiver.messages) != 1 || string(receiver.messages[0]) != "urgent" {
		t.Fatalf("%d messages arrived within a round trip, expected only the urgent one", len(receiver.messages))
	}
	if !network.RunUntil(time.Second, func() bool { return sender.peer.GetUnacknowledgedBytes() == 0 }) {
		t.Fatalf("%d bytes stay unacknowledged", sender.peer.GetUnacknowledgedBytes())
	}
}

func TestBulkWindowFollowsAcknowledgedRate(t *testing.T) {
	network, sender, receiver := connectPair()
	fillWindow := func() (byteCount int) {
		sender.Call(func() {
			for ; sender.peer.HasBulkWindow(); byteCount += 8 << 10 {
				sender.sendMessage(0, 8<<10)
			}
		})
		return byteCount
	}
	firstBytes := fillWindow()
	for range 6 {
		if !network.RunUntil(roundTrip+50*time.Millisecond, sender.peer.HasBulkWindow) {
			t.Fatal("the acknowledgement of a full window waits for a status")
		}
		fillWindow()
	}
	network.Run(roundTrip + 50*time.Millisecond)
	if grownBytes := fillWindow(); firstBytes > 32<<10 || grownBytes < mesh.WindowBytes {
		t.Fatalf("window grew from %d to %d bytes, expected from 32 KiB to %d", firstBytes, grownBytes, mesh.WindowBytes)
	}
	network.Run(6 * time.Second)
	receiver.SetSilent(true)
	idleBytes := fillWindow()
	if network.Run(2 * time.Second); idleBytes > 2*firstBytes || sender.peer.HasBulkWindow() || !sender.peer.HasWindow() {
		t.Fatalf("window is %d bytes after an idle period, expected a small one that stays closed, alone", idleBytes)
	}
	if receiver.SetSilent(false); !network.RunUntil(time.Second, sender.peer.HasBulkWindow) {
		t.Fatal("the bulk window stays closed after the acknowledgement")
	}
}

func TestCursorStopsAtWindowAndResumes(t *testing.T) {
	network, sender, receiver := connectPair()
	receiver.SetSilent(true)
	sender.remainingCount = 200
	sender.Call(func() { sender.ResumeSending(sender.peer) })
	network.Run(5 * time.Second)
	if expected := mesh.WindowBytes / (64 << 10); sender.sentCount != expected {
		t.Fatalf("a silent peer was sent %d messages, expected %d", sender.sentCount, expected)
	}
	receiver.SetSilent(false)
	network.Run(3 * time.Second)
	receiver.checkMessages(t, 200)
}

func TestPeerBeyondBacklogLimitIsDisconnected(t *testing.T) {
	network, sender, _ := connectPair()
	sender.Call(func() {
		for range mesh.MaxUnacknowledgedBytes >> 20 {
			sender.sendMessage(0, 1<<20)
		}
	})
	network.Run(0)
	if sender.peer != nil || len(network.Closures) != 1 {
		t.Fatalf("peer is %v after closures %v, expected nil after one", sender.peer, network.Closures)
	}
}

func TestPeerBeyondMessageRateIsDisconnected(t *testing.T) {
	network, sender, _ := connectPair()
	sendForSeconds := func(seconds, messagesPerSecond int) {
		for range seconds {
			sender.Call(func() {
				for count := 0; count < messagesPerSecond && sender.peer != nil; count++ {
					sender.sendMessage(0, 0)
				}
			})
			network.Run(time.Second)
		}
	}
	if sendForSeconds(20, mesh.MaxFramesPerSecond*9/10); len(network.Closures) > 0 {
		t.Fatalf("a peer within the limit caused closures %v", network.Closures)
	}
	if sendForSeconds(20, 2*mesh.MaxFramesPerSecond); len(network.Closures) != 1 {
		t.Fatalf("a peer at twice the limit caused closures %v, expected one", network.Closures)
	}
}

func TestUsabilityFollowsAnnouncedInterval(t *testing.T) {
	network, sender, receiver := connectPair()
	sender.Call(func() {
		sender.Mesh.SetStatusInterval(mesh.MaxStatusInterval)
		sender.Mesh.Self.Load = 0.5
	})
	isUnusable := func() bool { return !receiver.peer.IsUsable() }
	if network.RunUntil(10*time.Second, isUnusable) || receiver.peer.Load != 0.5 {
		t.Fatalf("a live peer became unusable, or its load %v is not 0.5", receiver.peer.Load)
	}
	sender.SetSilent(true)
	if !network.RunUntil(mesh.MaxStatusInterval+time.Second, isUnusable) {
		t.Fatal("a silent peer stayed usable")
	}
	if sender.SetSilent(false); isUnusable() {
		t.Fatal("the peer stayed unusable after its packets had arrived")
	}
}

func TestTimersFireInDeadlineOrder(t *testing.T) {
	network, node, _ := connectPair()
	var fired []int
	node.Call(func() {
		var timers []*mesh.Timer
		for index := range 4 {
			timers = append(timers, node.Mesh.NewTimer(func() { fired = append(fired, index) }))
			timers[index].Reset(2 * time.Millisecond)
		}
		timers[0].Reset(3 * time.Millisecond)
		timers[1].FireWithin(4 * time.Millisecond)
		timers[2].FireWithin(time.Millisecond)
		timers[3].Stop()
	})
	network.Run(3 * time.Millisecond)
	if expected := []int{2, 1, 0}; !slices.Equal(fired, expected) {
		t.Fatalf("timers fired in order %v, expected %v", fired, expected)
	}
}

func TestMalformedPacketDisconnects(t *testing.T) {
	for packet, expectedReason := range map[string]string{
		"\x00":                                     "truncated",
		"\x00\x00\x00\x00":                         "truncated",
		"\x00\x00\x00\x01\x00":                     "acknowledges 1 bytes of 0",
		"\x00\x00\x00\x00\x01":                     "truncated",
		"\x00\x00\x00\x00\x01\x02a":                "truncated",
		"\x00\x00\x00\x00\x63\x00":                 "protocol 99",
		"\x00\x00\x00\x00\x00\x01a":                "truncated",
		"\x00\x00\x00\x00\x00\x06\x00\xfftime":     "interval 2.55s",
		"\x00\x00\x00\x00\x00\x07\x00\x19time\x01": "truncated",
	} {
		network, sender, receiver := connectPair()
		receiver.Call(func() { receiver.Mesh.HandlePacket(sender.ID, []byte(packet)) })
		if len(network.Closures) != 1 || !strings.Contains(network.Closures[0].Reason.Error(), expectedReason) {
			t.Errorf("packet %x caused closures %v, expected one with %q", packet, network.Closures, expectedReason)
		}
	}
}
