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
		s.damagedLinks = slices.DeleteFunc(s.damagedLinks, func(damaged int64) bool { return damaged == height })
		s.linkCache.Store(link)
		return nil
	})
}

// LoadLinkAfter reads the lowest intact link above height.
func (s *Store) LoadLinkAfter(height int64) (*Link, error) { return s.loadLink(height, 0, nil) }

// LoadLinkThrough returns the highest intact link at or below height. It caches the result.
func (s *Store) LoadLinkThrough(height int64) (*Link, error) {
	link, err := s.loadLink(height, -1, s.linkCache.Load())
	s.linkCache.Store(link)
	return link, err
}

// loadLink returns the intact link at offset from the first one above height, and records the damaged ones.
func (s *Store) loadLink(height int64, offset int, cached *Link) (*Link, error) {
	for {
		var linkHeight int64
		s.mutex.RLock()
		index, _ := slices.BinarySearch(s.linkHeights, height+1)
		if 0 <= index+offset && index+offset < len(s.linkHeights) {
			linkHeight = s.linkHeights[index+offset]
		}
		s.mutex.RUnlock()
		switch {
		case linkHeight == 0:
			return nil, fmt.Errorf("link next to height %d: %w", height, ErrNotFound)
		case cached != nil && cached.Header.Height == linkHeight:
			return cached, nil
		}
		switch item, err := s.directory.readRecord(formatLinkName(linkHeight), linkFormatVersion, 0); {
		case err == nil:
			return DecodeLink(item.body)
		case !isDamage(err):
			return nil, err
		}
		s.mutex.Lock()
		if index, found := slices.BinarySearch(s.linkHeights, linkHeight); found {
			s.linkHeights = slices.Delete(s.linkHeights, index, index+1)
			s.damagedLinks = append(s.damagedLinks, linkHeight)
		}
		s.mutex.Unlock()
	}
}

// ListDamagedLinks returns the paths of the links that reads have found damaged.
func (s *Store) ListDamagedLinks() (paths []string) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, height := range s.damagedLinks {
		paths = append(paths, s.directory.getPath(formatLinkName(height)))
	}
	return paths
}

// RemoveDamagedLinks removes those from firstHeight to lastHeight, once others have replaced them.
func (s *Store) RemoveDamagedLinks(firstHeight, lastHeight int64) error {
	return s.runWrite("remove damaged links", func() (err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.damagedLinks = slices.DeleteFunc(s.damagedLinks, func(height int64) bool {
			isReplaced := firstHeight <= height && height <= lastHeight
			if isReplaced {
				err = errors.Join(err, s.directory.removeFile(formatLinkName(height)))
			}
			return isReplaced
		})
		return err
	})
}
