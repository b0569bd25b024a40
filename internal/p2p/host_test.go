package p2p_test

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

const testChannel p2p.Channel = 9

var testLimits = p2p.Limits{MaxMessageBytes: 4 << 20, MaxQueueBytes: 16 << 20}

type logRecorder struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (r *logRecorder) Write(line []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.text.Write(line)
}

func (r *logRecorder) installAt(hostIndex int) func(int, *p2p.Options) {
	return func(index int, options *p2p.Options) {
		if index == hostIndex {
			options.Environment.Logger = slog.New(slog.NewTextHandler(r, nil))
		}
	}
}

func (r *logRecorder) waitFor(t *testing.T, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return strings.Contains(r.text.String(), expected)
	}, p2ptest.Timeout, 5*time.Millisecond, "no log line contains %q", expected)
}

func TestDeliverMessagesInOrder(t *testing.T) {
	t.Parallel()
	hosts := p2ptest.NewHosts(t, 2)
	received := make(chan []byte, 16)
	hosts[0].Register(testChannel, testLimits, func(from p2p.ID, payload []byte) error {
		if from != hosts[1].ID() {
			return errors.New("wrong sender")
		}
		received <- payload
		return nil
	})
	hosts[1].Register(testChannel, testLimits, nil)
	p2ptest.Start(t, hosts...)

	sizes, totalBytes := []int{1, 128 << 10, 128<<10 + 1, 0, 3 << 20, 7}, 0
	for index, size := range sizes {
		require.True(t, hosts[1].Send(hosts[0].ID(), testChannel, bytes.Repeat([]byte{byte(index)}, size)))
		totalBytes += size
	}
	for index, size := range sizes {
		require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(index)}, size), <-received), "message %d differs", index)
	}
	require.False(t, hosts[1].Send(hosts[0].ID(), testChannel, make([]byte, testLimits.MaxMessageBytes+1)))
	require.False(t, hosts[1].Send(p2p.ID{1}, testChannel, nil))
	require.Equal(t, p2p.Counters{MessagesSent: uint64(len(sizes)), BytesSent: uint64(totalBytes), Dropped: 1},
		hosts[1].Counters()[testChannel])

	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(hosts[1].Collector())
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, 5)
}

func TestRefuseIncompatiblePeer(t *testing.T) {
	t.Parallel()
	for expected, edit := range map[string]func(*p2p.Options){
		`chain ID is \"other\"`: func(options *p2p.Options) { options.ChainID = "other" },
		"genesis hash is 01":    func(options *p2p.Options) { options.GenesisHash[0] = 1 },
	} {
		var log logRecorder
		hosts := p2ptest.NewHosts(t, 2, log.installAt(0), func(index int, options *p2p.Options) {
			if index == 1 {
				edit(options)
			}
		})
		p2ptest.RunInBackground(t, hosts[0].Run)
		p2ptest.RunInBackground(t, hosts[1].Run)
		log.waitFor(t, expected)
		require.Empty(t, hosts[0].Peers())
	}
}

func TestRefuseNodeWithAnotherKeyThanDialed(t *testing.T) {
	t.Parallel()
	var log logRecorder
	hosts := p2ptest.NewHosts(t, 2, log.installAt(1), func(index int, options *p2p.Options) {
		if index == 1 {
			_, hostPort, _ := p2p.ParseAddress(options.Seeds[0])
			options.Seeds = []string{p2p.FormatAddress(p2p.ID{7}, hostPort)}
		}
	})
	p2ptest.RunInBackground(t, hosts[0].Run)
	p2ptest.RunInBackground(t, hosts[1].Run)
	log.waitFor(t, "expected "+p2p.ID{7}.String())
	require.Empty(t, hosts[1].Peers())
}

func TestTellPeerWhyItIsDisconnected(t *testing.T) {
	t.Parallel()
	for expected, payload := range map[string][]byte{
		"has 11 bytes, limit is 10": make([]byte, 11), "payload is odd": {1},
	} {
		var log logRecorder
		hosts := p2ptest.NewHosts(t, 2, log.installAt(1))
		hosts[0].Register(testChannel, p2p.Limits{MaxMessageBytes: 10}, func(p2p.ID, []byte) error {
			return errors.New("payload is odd")
		})
		hosts[1].Register(testChannel, testLimits, nil)
		p2ptest.Start(t, hosts...)
		require.True(t, hosts[1].Send(hosts[0].ID(), testChannel, payload))
		log.waitFor(t, expected)
	}
}

func TestSurviveClientThatIsNotTLS(t *testing.T) {
	t.Parallel()
	hosts := p2ptest.NewHosts(t, 2)
	p2ptest.RunInBackground(t, hosts[0].Run)
	conn, err := net.Dial("tcp", hosts[0].ListenAddress())
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte("GET /status HTTP/1.1\r\n\r\n"))
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 64))
	require.Error(t, err)
	p2ptest.RunInBackground(t, hosts[1].Run)
	p2ptest.WaitUntilConnected(t, hosts...)
}

func TestDetectSilentLinkAndReconnect(t *testing.T) {
	t.Parallel()
	var partition p2ptest.Partition
	hosts := p2ptest.NewHosts(t, 3, partition.Install)
	p2ptest.Start(t, hosts...)
	partition.Cut(func(first, _ int) bool { return first == 0 })
	require.Eventually(t, func() bool { return len(hosts[1].Peers()) == 1 && len(hosts[2].Peers()) == 1 }, p2ptest.Timeout,
		10*time.Millisecond)
	partition.Cut(nil)
	p2ptest.WaitUntilConnected(t, hosts...)
}
