package rpc

import (
	"context"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// loopbackLanes is a lane.Service that delivers each transaction to its own pool, and then accepts it.
type loopbackLanes struct {
	events   chan func()
	receiver lane.Pool
	origin   *stream.Origin
	height   int64
	isCutOff atomic.Bool
}

func newLoopbackLanes() *loopbackLanes {
	return &loopbackLanes{events: make(chan func(), 1<<16), origin: stream.NewOrigin(1)}
}

func (l *loopbackLanes) newNetwork(host *p2p.Host) pool.Network {
	return pool.Network{
		Host: host, Post: func(event func()) { l.events <- event }, Call: l.callEvent,
		NewLanes: func(receiver lane.Pool) lane.Service {
			l.receiver = receiver
			return l
		},
		ScaleBackgroundPeriod: new(mesh.Self).ScaleBackgroundPeriod,
		OnBatch:               func(batch.Reference, [][]byte, []chain.Hash) {},
	}
}

func (l *loopbackLanes) callEvent(event func()) {
	finished := make(chan struct{})
	l.events <- event
	l.events <- func() { close(finished) }
	<-finished
}

func (l *loopbackLanes) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case event := <-l.events:
			event()
		}
	}
}

func (l *loopbackLanes) GetMinPrice() (lane.Price, error) {
	if l.isCutOff.Load() {
		return 0, lane.ErrCutOff
	}
	return 0, nil
}

func (l *loopbackLanes) AppendTransaction(transaction []byte, _ lane.Price) stream.Sequence {
	sequence := l.origin.Append(transaction)
	for _, entry := range l.origin.Seal(l.height) {
		l.receiver.DeliverEntries(batch.Reference{}, []lane.Entry{
			{Entry: entry, ID: entry.ComputeID(), Encoded: entry.AppendEncoding(nil)},
		})
	}
	l.receiver.AcceptTransactions(sequence)
	return sequence
}

func (*loopbackLanes) GetResendBytes() int                            { return 0 }
func (*loopbackLanes) ResendTransactions([][]byte, lane.Price, int64) {}
func (*loopbackLanes) GetSpreadTips() lane.SpreadTips                 { return nil }
func (*loopbackLanes) ReportForgedBatch(batch.LaneID)                 {}
func (l *loopbackLanes) RemoveTransaction(sequence stream.Sequence)   { l.origin.Remove(sequence) }
func (l *loopbackLanes) HandleCommit(commit lane.Commit)              { l.height = commit.Height }
