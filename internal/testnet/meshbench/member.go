//go:build virtualtime

package meshbench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshhost"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/virtualnet"
)

// joinDuration is how long after its restart a node may miss new transactions.
const joinDuration = 5 * time.Second

// member is a node, over all of its runs.
type member struct {
	*layout.Process
	ledger  *ledger
	network *virtualnet.Network
	options p2p.Options
	// weight is the node's share of its validator's power.
	weight      int64
	isCensoring bool

	// These belong to the goroutine of Run. The last of runs is the current one, unless stopCount is positive.
	runs      []*virtual.Process
	stopCount int
	// missedItems were committed while the node was isolated.
	missedItems []blockItem

	// pool and host are nil while the node is stopped.
	pool atomic.Pointer[pool]
	host atomic.Pointer[p2p.Host]
	// joinedAt is the ledger's time from which the node must receive every transaction.
	joinedAt      atomic.Int64
	isWithholding atomic.Bool

	// These belong to the loop of the current run.
	arrived     chain.Bitmap
	submissions []submission
	lastNumber  int
}

func (m *member) mustReceive(offered *record) bool {
	return int64(offered.offeredAt) >= m.joinedAt.Load()
}

// postEvent runs event in the node's loop, unless the node is stopped.
func (m *member) postEvent(event func(*pool)) {
	if current := m.pool.Load(); current != nil {
		current.loop.Post(func() { event(current) })
	}
}

func (m *member) startRun() { m.runs = append(m.runs, m.network.StartProcess(m.Process, m.runNode)) }

func (m *member) getLastRun() *virtual.Process { return m.runs[len(m.runs)-1] }

// setStopped counts overlapping events, so the node restarts after the last of them.
func (m *member) setStopped(isStopped bool) {
	if isStopped {
		m.stopCount++
		m.joinedAt.Store(int64(mesh.Never))
		m.getLastRun().Kill()
	} else if m.stopCount--; m.stopCount == 0 {
		_ = m.getLastRun().Wait() // A host that has started returns no error.
		m.joinedAt.Store(int64(m.ledger.getTime() + joinDuration))
		m.startRun()
	}
}

func (m *member) runNode(ctx context.Context, environment platform.Environment) error {
	options := m.options
	environment.Logger = environment.Logger.With("node", m.Name)
	options.Environment = environment
	host, err := p2p.New(options)
	if err != nil {
		panic(err) // The options are generated, and the address is free.
	}
	loop := meshhost.New(host, options.ChainID, options.Validators)
	current := newPool(m, loop)
	current.service = lane.New(loop.Mesh, current, func(listener batch.Listener) batch.Transport {
		if m.isCensoring {
			listener = censor{listener}
		}
		current.trees = tree.New(loop.Mesh, listener)
		return current.trees
	})
	loop.Mesh.IsWithheld = func(protocol mesh.ProtocolID, header []byte) bool {
		return m.isWithholding.Load() && protocol == mesh.ProtocolTrees && tree.IsRelayedData(header)
	}
	current.restoreSubmissions()
	m.pool.Store(current)
	defer m.pool.Store(nil)
	m.host.Store(host)
	defer m.host.Store(nil)
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { loop.Run(ctx) })
	return host.Run(ctx)
}

// censor keeps its lane live, and seals no entry of another origin.
type censor struct{ batch.Listener }

func (censor) HandleSubmission(batch.LaneID, bool, batch.Route, []byte) {}
