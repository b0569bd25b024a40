package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

// proofHedgeDelay is how long a peer has to prove its offer before the next peer is asked too.
const proofHedgeDelay = time.Second

// verifiedOffer is an offer of a height that the chain has reached, with the engine state of that height.
type verifiedOffer struct {
	*offer
	checkpoint store.Checkpoint
}

// offer is a snapshot with the peers that list it.
type offer struct {
	description *abci.Snapshot
	encoded     string
	holders     []p2p.ID
	// minHeight is that of the search that found it.
	minHeight int64
}

// fetchOffers returns the snapshots of some peers from minHeight to maxHeight, the newest first. Those that
// several peers list precede the others, since one peer may be lying, slow or about to fail.
func (s *Syncer) fetchOffers(ctx context.Context, filter peerFilter, minHeight, maxHeight int64) []*offer {
	request := &catchuppb.Request{Kind: catchuppb.Request_SNAPSHOT_LIST, Height: minHeight, MaxHeight: maxHeight}
	offers := map[string]*offer{}
	hasSnapshot := func(r *reply) bool { return len(r.Snapshots) > 0 }
	for _, answer := range s.client.pollPeers(ctx, filter, request, hasSnapshot) {
		for _, encoded := range answer.Snapshots[:min(len(answer.Snapshots), maxListedSnapshots)] {
			listed := cmp.Or(offers[string(encoded)],
				&offer{description: &abci.Snapshot{}, encoded: string(encoded), minHeight: minHeight})
			err := listed.description.Unmarshal(encoded)
			height := int64(listed.description.Height)
			isUsable := err == nil && minHeight <= height && height <= maxHeight
			if isUsable && !slices.Contains(listed.holders, answer.peer) {
				listed.holders = append(listed.holders, answer.peer)
				offers[listed.encoded] = listed
			}
		}
	}
	return slices.SortedFunc(maps.Values(offers), func(a, b *offer) int {
		return cmp.Or(min(2, len(b.holders))-min(2, len(a.holders)),
			cmp.Compare(b.description.Height, a.description.Height))
	})
}

// verifyAnyOffer returns the offer that is proven first. Each peer proves its own offers in order, so a silent one
// delays the others only by proofHedgeDelay, however many it lists.
func (s *Syncer) verifyAnyOffer(ctx context.Context, offers []*offer) (*verifiedOffer, error) {
	var peers []p2p.ID
	offersByPeer := map[p2p.ID][]*offer{}
	for _, candidate := range offers {
		for _, peer := range candidate.holders {
			if offersByPeer[peer] == nil {
				peers = append(peers, peer)
			}
			offersByPeer[peer] = append(offersByPeer[peer], candidate)
		}
	}
	type result struct {
		verified *verifiedOffer
		err      error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, len(peers))
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(peers); {
		if startedCount < len(peers) {
			peer := peers[startedCount]
			startedCount++
			attempts.Go(func() {
				verified, err := s.verifyOffersOfPeer(ctx, peer, offersByPeer[peer])
				results <- result{verified, err}
			})
		}
		select {
		case <-time.After(s.client.congestion.getHedgeDelay(proofHedgeDelay)):
		case attempt := <-results:
			if attempt.err == nil || isFatal(attempt.err) {
				return attempt.verified, attempt.err
			}
			failedCount++
			firstErr = cmp.Or(firstErr, attempt.err)
		}
	}
	return nil, fmt.Errorf("%w: %w", errNoSnapshot, cmp.Or(firstErr, errors.New("peers offer none")))
}

// verifyOffersOfPeer returns the first error, since a later offer may fail only because that has suspended the peer.
func (s *Syncer) verifyOffersOfPeer(ctx context.Context, peer p2p.ID, offers []*offer) (*verifiedOffer, error) {
	var firstErr error
	for _, candidate := range offers {
		checkpoint, err := s.obtainCheckpoint(ctx, isPeer(peer), int64(candidate.description.Height))
		switch {
		case err == nil:
			return &verifiedOffer{candidate, checkpoint}, nil
		case isFatal(err) || ctx.Err() != nil:
			return nil, err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, firstErr
}
