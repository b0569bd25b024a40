package catchup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

// linkWalkTimeout bounds the time with one peer. Verified links are stored, so the next peer continues from there.
const linkWalkTimeout = time.Minute

// fetchCheckpoint returns the engine state of height if it satisfies the trust rule. The error matches
// chain.ErrUnknownRules only if a trusted header names such rules.
func (s *Syncer) fetchCheckpoint(ctx context.Context, peer p2p.ID, height int64) (store.Checkpoint, error) {
	var trusted *stateProof
	anchor := s.loadTrustAnchor(height)
	if s.isBelowTrustedBlock() {
		var err error
		if trusted, err = s.obtainTrustedProof(ctx, peer); err != nil {
			return store.Checkpoint{}, err
		}
		anchor = newTrustAnchor(trusted.state)
	}
	proof, err := s.fetchStateProof(ctx, peer, height)
	if errors.Is(err, errUnverifiedRules) {
		// This binary cannot hash such a state, but the links lead to a header that names its rules.
		return store.Checkpoint{}, s.walkLinks(ctx, peer, anchor, height, s.config.Store.SaveLink,
			func(trustAnchor) error { return err })
	}
	if err != nil {
		return store.Checkpoint{}, err
	}
	if err := s.config.Trusted.CheckBlock(height, proof.state.LastBlockID.Hash); err != nil {
		return store.Checkpoint{}, err
	}
	link := proof.toLink()
	checkGoal := func(a trustAnchor) error { return a.checkTrust(link, s.config.Now()) }
	if trusted != nil && height <= trusted.state.Height {
		err = s.verifyAncestor(ctx, peer, trusted, proof)
	} else {
		err = s.walkLinks(ctx, peer, anchor, height, s.config.Store.SaveLink, checkGoal)
	}
	if trusted == nil && errors.Is(err, errUntrusted) {
		if anchor, found := s.obtainSignerAnchor(); found {
			err = s.walkLinks(ctx, peer, anchor, height, s.config.Store.SaveLink, checkGoal)
		}
	}
	if err == nil {
		err = s.config.Store.SaveLink(link)
	}
	return store.Checkpoint{State: proof.state, Commit: proof.nextBlock.LastCommit}, err
}

// walkLinks advances anchor along the peer's links toward height, until checkGoal accepts it.
func (s *Syncer) walkLinks(
	ctx context.Context, peer p2p.ID, anchor trustAnchor, height int64,
	saveLink func(*store.Link) error, checkGoal func(trustAnchor) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, linkWalkTimeout)
	defer cancel()
	for {
		goalErr := checkGoal(anchor)
		if goalErr == nil || anchor.height >= height {
			return goalErr
		}
		link, err := s.fetchLink(ctx, peer, anchor.height, height)
		if err != nil {
			return fmt.Errorf("%w: %w", goalErr, err)
		}
		if err := anchor.checkTrust(link, s.config.Now()); err != nil {
			return err
		}
		if err := chain.GetNextRules(&link.Header).Validate(); err != nil {
			return fmt.Errorf("committed block %d names %w", link.Header.Height, err)
		}
		if err := saveLink(link); err != nil {
			return err
		}
		anchor = anchor.advanceTo(link)
	}
}

func (s *Syncer) fetchLink(ctx context.Context, peer p2p.ID, trustedHeight, height int64) (*store.Link, error) {
	request := &catchuppb.Request{Kind: catchuppb.Request_LINK, Height: trustedHeight, MaxHeight: height}
	answer, err := s.client.sendRequest(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	link, err := decodeLink(answer.Link, s.config.Executor.State().ChainID)
	if err == nil && (link.Header.Height <= trustedHeight || link.Header.Height > height+1) {
		err = fmt.Errorf("link has height %d, expected %d to %d", link.Header.Height, trustedHeight+1, height+1)
	}
	if err != nil {
		s.rejectPeer(peer, err)
	}
	return link, err
}

// loadTrustAnchor advances from the node's own state along its stored links up to height. They are checked again,
// since they may have been fetched before the operator named a trusted block.
func (s *Syncer) loadTrustAnchor(height int64) trustAnchor {
	anchor := newTrustAnchor(s.config.Executor.State())
	for linkHeight := anchor.height; ; {
		link, err := s.config.Store.LoadLinkAfter(linkHeight)
		if err != nil || link.Header.Height > height {
			return anchor
		}
		if linkHeight = link.Header.Height; anchor.checkTrust(link, s.config.Now()) == nil {
			anchor = anchor.advanceTo(link)
		}
	}
}

var errUnverifiedRules = errors.New("the peer's state names a rules version that this binary does not implement")

func (s *Syncer) fetchStateProof(ctx context.Context, peer p2p.ID, height int64) (*stateProof, error) {
	request := &catchuppb.Request{Kind: catchuppb.Request_STATE_PROOF, Height: height}
	answer, err := s.client.sendRequest(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	proof, err := decodeStateProof(answer.Response, s.config.Executor.State(), height)
	if errors.Is(err, chain.ErrUnknownRules) {
		return nil, errUnverifiedRules
	}
	if err != nil {
		s.rejectPeer(peer, err)
	}
	return proof, err
}
