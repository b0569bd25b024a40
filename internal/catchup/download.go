package catchup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A download with fewer than minHolderCount usable peers looks for more every holderSearchInterval.
	minHolderCount       = 4
	holderSearchInterval = 2 * time.Second
	// A download that no peer serves is abandoned after as long as it has run, within these bounds.
	minStallTimeout = 5 * time.Second
	maxStallTimeout = transferLeaseDuration
)

// download fetches one snapshot from all peers that list it, so it outlives any of them. It implements
// execution.ChunkSource.
type download struct {
	syncer    *Syncer
	offer     *offer
	startTime time.Time
	fetches   map[uint32]*future[*reply]
	// chunkBytes is the size of the largest chunk so far.
	chunkBytes int

	mutex sync.Mutex
	// holders is false for a peer that the application has rejected.
	holders map[p2p.ID]bool
}

// startDownload looks for holders until ctx ends.
func (s *Syncer) startDownload(ctx context.Context, source *offer) *download {
	d := &download{
		syncer: s, offer: source, startTime: time.Now(), chunkBytes: 1,
		fetches: map[uint32]*future[*reply]{}, holders: map[p2p.ID]bool{},
	}
	d.addHolders(source.holders)
	go func() {
		// A listing pins only its newest snapshot, so this one is listed by itself first.
		d.searchHolders(ctx, d.isHolder)
		for sleep(ctx, holderSearchInterval) == nil {
			if s.peers.countPeers(d.isHolder) < minHolderCount {
				d.searchHolders(ctx, d.isUnknown)
			}
		}
	}()
	return d
}

func (d *download) searchHolders(ctx context.Context, filter peerFilter) {
	height := int64(d.offer.description.Height)
	for _, found := range d.syncer.fetchOffers(ctx, filter, height, height) {
		if found.encoded == d.offer.encoded {
			d.addHolders(found.holders)
		}
	}
}

func (d *download) addHolders(peers []p2p.ID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, peer := range peers {
		if _, isKnown := d.holders[peer]; !isKnown {
			d.holders[peer] = true
		}
	}
}

func (d *download) isHolder(status *peerStatus) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.holders[status.id]
}

func (d *download) isUnknown(status *peerStatus) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isKnown := d.holders[status.id]
	return !isKnown
}

func (d *download) RejectSender(sender string) {
	peer, err := p2p.ParseID(sender)
	if err != nil {
		return
	}
	d.syncer.config.Logger.Warn("the application rejected a sender of snapshot chunks", "peer", peer)
	d.syncer.peers.suspend(peer, longSuspension)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.holders[peer] = false
}

func (d *download) FetchChunk(ctx context.Context, index uint32) (chunk []byte, sender string, err error) {
	requestTime := time.Now()
	for {
		d.fillPipeline(ctx, index)
		answer, err := d.fetches[index].waitForValue(ctx)
		delete(d.fetches, index)
		switch {
		case err == nil && d.isHolder(&peerStatus{id: answer.peer}):
			d.syncer.setProblem("")
			d.chunkBytes = max(d.chunkBytes, len(answer.Chunk))
			return answer.Chunk, answer.peer.String(), nil
		case err != nil && (d.shouldAbandon(ctx, requestTime) || sleep(ctx, retryInterval) != nil):
			return nil, "", err
		}
	}
}

// shouldAbandon runs while no peer supplies the chunk that is due since requestTime.
func (d *download) shouldAbandon(ctx context.Context, requestTime time.Time) bool {
	s, stallDuration := d.syncer, time.Since(requestTime)
	switch {
	case stallDuration > maxStallTimeout:
		return true
	case stallDuration < minStallTimeout:
		return false
	}
	s.setProblem(fmt.Sprintf("no peer supplies the rest of snapshot %d", d.offer.description.Height))
	// A Cosmos SDK application aborts every offer after an abandoned one, a risk that only a halt justifies.
	return stallDuration > requestTime.Sub(d.startTime) &&
		(s.hasBuiltInApplication() || s.mayBlockChain() && d.hasAlternative(ctx))
}

// hasAlternative reports whether a peer proves another snapshot.
func (d *download) hasAlternative(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*minStallTimeout)
	defer cancel()
	offers := d.syncer.fetchOffers(ctx, isAbove(d.offer.minHeight), d.offer.minHeight, d.syncer.config.HaltHeight)
	isCurrent := func(candidate *offer) bool { return candidate.encoded == d.offer.encoded }
	_, err := d.syncer.verifyAnyOffer(ctx, slices.DeleteFunc(offers, isCurrent))
	return err == nil
}

func (d *download) fillPipeline(ctx context.Context, firstIndex uint32) {
	description := d.offer.description
	depth := max(1, d.syncer.getPipelineDepth(d.isHolder, d.chunkBytes))
	for index := firstIndex; index < description.Chunks && int(index-firstIndex) < depth; index++ {
		if d.fetches[index] != nil {
			continue
		}
		d.fetches[index] = startFuture(ctx, func(ctx context.Context) (*reply, error) {
			return d.syncer.client.fetchFromAny(ctx, d.isHolder, &catchuppb.Request{
				Kind: catchuppb.Request_SNAPSHOT_CHUNK, Height: int64(description.Height),
				SnapshotFormat: description.Format, ChunkIndex: index,
			})
		})
	}
}
