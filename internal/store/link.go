package store

import (
	"errors"
	"fmt"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

const linkFormatVersion = 1

// Link is a committed header with the validators that signed it and their successors. Links are never
// pruned, so a node can follow them from an old validator set to the current one.
type Link struct {
	Header                     cmttypes.Header
	Commit                     *chain.VoteGroup
	Validators, NextValidators *chain.ValidatorSet
}

// Encode returns the form in which the link is stored and sent.
func (l *Link) Encode() ([]byte, error) {
	header, err := l.Header.ToProto().Marshal()
	return chain.MustMarshal(&storepb.Link{
		Header: header, Commit: l.Commit.ToProto(),
		Validators: l.Validators.ToProto(), NextValidators: l.NextValidators.ToProto(),
	}), err
}

// DecodeLink checks the structure of an encoded link, but none of its hashes or signatures.
func DecodeLink(encoded []byte) (*Link, error) {
	var wire storepb.Link
	var header cmtproto.Header
	var errs [6]error
	link := &Link{}
	errs[0] = wire.UnmarshalVT(encoded)
	errs[1] = header.Unmarshal(wire.GetHeader())
	link.Header, errs[2] = cmttypes.HeaderFromProto(&header)
	link.Commit, errs[3] = chain.VoteGroupFromProto(wire.GetCommit())
	link.Validators, errs[4] = chain.ValidatorSetFromProto(wire.GetValidators())
	link.NextValidators, errs[5] = chain.ValidatorSetFromProto(wire.GetNextValidators())
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("decode link: %w", err)
	}
	return link, nil
}

func formatLinkName(height int64) string { return fmt.Sprintf("%016d.link", height) }

func parseLinkName(name string) (height int64, isLink bool) {
	_, err := fmt.Sscanf(name, "%d.link", &height)
	return height, err == nil && name == formatLinkName(height)
}

// BuildLink returns the link of the block before next. It uses the commit that next records, which holds
// more signatures than the one on which this node applied the block.
func (s *Store) BuildLink(next *chain.Block) (*Link, error) {
	summary, _, err := s.LoadBlockSummary(next.Header.Height - 1)
	if err != nil {
		return nil, err
	}
	state, err := s.LoadState(summary.Header.Height)
	if err != nil {
		return nil, err
	}
	return &Link{summary.Header, next.LastCommit, state.LastValidators, state.Validators}, nil
}

// SaveLink durably stores a verified link.
func (s *Store) SaveLink(link *Link) error {
	height := link.Header.Height
	return s.runWrite(fmt.Sprintf("save link of height %d", height), func() error {
		encoded, err := link.Encode()
		if err != nil {
			return err
		}
		content := encodeRecord(linkFormatVersion, &storepb.Record{}, encoded)
		if err := s.directory.writeFileDurably(formatLinkName(height), content); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index, found := slices.BinarySearch(s.linkHeights, height)
		if !found {
			s.linkHeights = slices.Insert(s.linkHeights, index, height)
		}
		if index == len(s.linkHeights)-1 {
			s.lastLink = link
		}
		return nil
	})
}

// GetLastLink returns the highest link, or nil if there is none or it is damaged.
func (s *Store) GetLastLink() *Link {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.lastLink
}

// LoadLinkAfter returns the lowest link above height.
func (s *Store) LoadLinkAfter(height int64) (*Link, error) { return s.loadLink(height, 0) }

// LoadLinkThrough returns the highest link at or below height.
func (s *Store) LoadLinkThrough(height int64) (*Link, error) { return s.loadLink(height, -1) }

// loadLink reads the link at offset from the first one above height.
func (s *Store) loadLink(height int64, offset int) (*Link, error) {
	var name string
	s.mutex.RLock()
	index, _ := slices.BinarySearch(s.linkHeights, height+1)
	if 0 <= index+offset && index+offset < len(s.linkHeights) {
		name = formatLinkName(s.linkHeights[index+offset])
	}
	s.mutex.RUnlock()
	if name == "" {
		return nil, fmt.Errorf("link next to height %d: %w", height, ErrNotFound)
	}
	item, err := s.directory.readRecord(name, linkFormatVersion, 0)
	if err != nil {
		return nil, err
	}
	return DecodeLink(item.body)
}

func (s *Store) loadLastLink() (err error) {
	if len(s.linkHeights) > 0 {
		s.lastLink, err = s.LoadLinkThrough(slices.Max(s.linkHeights))
	}
	if errors.Is(err, errInvalidRecord) {
		return nil // The next block adds a link, and serving this one reports it.
	}
	return err
}
