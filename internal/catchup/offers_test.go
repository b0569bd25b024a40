package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

const claimedHeight = 10_000

// startFalseOfferer claims to be far ahead, lists snapshots, and answers no request for their proofs.
func startFalseOfferer(host *p2p.Host, wasAsked *atomic.Bool) {
	limits := p2p.Limits{MaxMessageBytes: maxResponseBytes, MaxQueueBytes: maxResponseBytes}
	host.Register(responseChannel, limits, nil)
	host.Register(requestChannel, limits, func(from p2p.ID, payload []byte) error {
		request := &catchuppb.Request{}
		if err := request.UnmarshalVT(payload); err != nil || request.Kind == catchuppb.Request_STATE_PROOF {
			wasAsked.Store(true)
			return err
		}
		response := &catchuppb.Response{Version: protocolVersion, Id: request.Id, Base: 9000, Height: claimedHeight}
		for index := range uint64(maxListedSnapshots) {
			encoded, _ := (&abci.Snapshot{Height: 9500 + index, Chunks: 1}).Marshal()
			response.Snapshots = append(response.Snapshots, encoded)
		}
		if request.Kind == catchuppb.Request_BLOCK {
			response.Refusal = "pruned"
		}
		host.Send(from, responseChannel, chain.MustMarshal(response))
		return nil
	})
}

func TestFalseOffersDoNotDelayBlocks(t *testing.T) {
	t.Parallel()
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 4)
	syncer := startSyncer(t, newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	var wasAsked atomic.Bool
	startFalseOfferer(hosts[1], &wasAsked)
	startFalseOfferer(hosts[2], &wasAsked)
	startSyncer(t, newConfig(hosts[3], source))
	p2ptest.Start(t, hosts[:3]...)
	syncer.SetPeerHeight(hosts[1].ID(), claimedHeight)
	syncer.SetPeerHeight(hosts[2].ID(), claimedHeight)
	require.Eventually(t, wasAsked.Load, p2ptest.Timeout, time.Millisecond)
	p2ptest.RunInBackground(t, hosts[3].Run)
	waitForState(t, syncer, source, hosts[3])
}

// syncBesideFalseOfferers serves blocks slowly until a false offer is being verified.
func syncBesideFalseOfferers(t *testing.T, sourceOptions executiontest.Options) {
	t.Parallel()
	network, source := newSource(t, sourceOptions)
	hosts := p2ptest.NewHosts(t, 4)
	config := newConfig(hosts[0], network.StartNode(t, executiontest.Options{RetainBlocks: 100}))
	config.MaxBacklogBytes = 1 << 20
	syncer := New(config)
	var wasAsked atomic.Bool
	for _, host := range hosts[1:3] {
		startFalseOfferer(host, &wasAsked)
	}
	startEditingServer(t, hosts[3], source, func(request *catchuppb.Request, _ *catchuppb.Response) bool {
		if request.Kind == catchuppb.Request_BLOCK && !wasAsked.Load() {
			time.Sleep(200 * time.Millisecond)
		}
		return true
	})
	p2ptest.Start(t, hosts...)
	syncer.client.refreshPeers(t.Context())
	p2ptest.RunInBackground(t, syncer.Run)
	waitForState(t, syncer, source, hosts[3])
	require.True(t, wasAsked.Load())
}

func TestFalseOffersDoNotStopABacklog(t *testing.T) {
	syncBesideFalseOfferers(t, executiontest.Options{})
}

func TestFalseOffersDoNotHideATrueSnapshot(t *testing.T) { syncBesideFalseOfferers(t, pruningOptions) }
