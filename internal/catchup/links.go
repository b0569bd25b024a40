package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// The interval between attempts to close a gap in the links doubles up to maxLinkRetryInterval.
	maxLinkRetryInterval = 5 * time.Minute
	// maxUnsavedLinkBytes bounds the links of one gap.
	maxUnsavedLinkBytes = 256 << 20
)

func (s *Syncer) getLinkProblem() string {
	paths := s.config.Store.ListDamagedLinks()
	if len(paths) == 0 {
		return ""
	}
	return paths[0] + " is damaged, until a peer supplies a replacement; if none does, delete it and restart the node"
}

// maintainLinks runs repairLinks after the start, a skip to a later height or new damage, and else daily. Other
// nodes and this node's signer may need the links from before its own sync.
func (s *Syncer) maintainLinks(ctx context.Context) error {
	var nextTime time.Time
	var damaged []string
	for interval := repairInterval; sleep(ctx, retryInterval) == nil; {
		switch {
		case s.IsCatchingUp():
			continue
		case s.hasSkippedBlocks.Swap(false) || !slices.Equal(damaged, s.config.Store.ListDamagedLinks()):
			interval = repairInterval
		case time.Now().Before(nextTime):
			continue
		}
		err := s.repairLinks(ctx)
		damaged, nextTime = s.config.Store.ListDamagedLinks(), time.Now().Add(scrubInterval)
		if err != nil {
			s.config.Logger.Debug("cannot complete the links yet", "error", err)
			nextTime, interval = time.Now().Add(interval), min(2*interval, maxLinkRetryInterval)
		}
	}
	return ctx.Err()
}

// repairLinks reads every link, and fetches those that are missing on the way from genesis to the last block.
func (s *Syncer) repairLinks(ctx context.Context) (gapErr error) {
	head := s.config.Store.Head()
	anchor := trustAnchor{evidencePeriod: head.State.Params.GetEvidencePeriod()}
	if genesis := s.config.GenesisState; genesis != nil {
		anchor = newTrustAnchor(genesis)
	}
	for anchor.height < head.State.Height {
		link, err := s.config.Store.LoadLinkAfter(anchor.height)
		if errors.Is(err, store.ErrNotFound) || err == nil && link.Header.Height > head.State.Height+1 {
			if s.getLinkProblem() == "" {
				break
			}
			link = &store.Link{
				Commit: head.Commit, Validators: head.State.LastValidators, NextValidators: head.State.Validators,
			}
			link.Header.Height = head.State.Height
		} else if err != nil {
			return err
		}
		if anchor.sets != nil {
			gapErr = errors.Join(gapErr, s.connectLink(ctx, anchor, link))
		}
		anchor = anchor.advanceTo(link)
	}
	return gapErr
}

// connectLink stores the links from anchor to the authentic goal, if it needs any.
func (s *Syncer) connectLink(ctx context.Context, anchor trustAnchor, goal *store.Link) error {
	err := anchor.checkQuorum(goal)
	if err != nil {
		s.client.refreshPeers(ctx)
		peers := s.peers.listPeers(isAbove(goal.Header.Height - 1))
		for _, peer := range peers[:min(len(peers), maxPolledPeers)] {
			if err = s.fetchLinksBefore(ctx, peer, anchor, goal); err == nil {
				break
			}
		}
	}
	if err != nil {
		return err
	}
	return s.config.Store.RemoveDamagedLinks(anchor.height, goal.Header.Height)
}

// checkQuorum is checkTrust at any later time.
func (a trustAnchor) checkQuorum(link *store.Link) error {
	return a.checkTrust(link, a.blockTime.Add(a.evidencePeriod))
}

// fetchLinksBefore stores nothing unless the links lead to goal, since former validators can forge any others.
func (s *Syncer) fetchLinksBefore(ctx context.Context, peer p2p.ID, anchor trustAnchor, goal *store.Link) error {
	var links []*store.Link
	var totalBytes int
	collectLink := func(link *store.Link) error {
		encoded, err := link.Encode()
		links, totalBytes = append(links, link), totalBytes+len(encoded)
		switch {
		case totalBytes > maxUnsavedLinkBytes:
			return fmt.Errorf("links have %d bytes, limit is %d", totalBytes, maxUnsavedLinkBytes)
		case link.Header.Height == goal.Header.Height && link.Commit.Block != goal.Commit.Block:
			return fmt.Errorf("link has block %v, expected %v", link.Commit.Block, goal.Commit.Block)
		}
		return err
	}
	err := s.walkLinks(ctx, peer, anchor, goal.Header.Height-1, collectLink, func(reached trustAnchor) error {
		if reached.height == goal.Header.Height {
			return nil
		}
		return reached.checkQuorum(goal)
	})
	for _, link := range links {
		if err == nil {
			err = s.config.Store.SaveLink(link)
		}
	}
	return err
}
