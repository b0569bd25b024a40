package store

import (
	"errors"
	"fmt"
	"io/fs"
)

// GetTruncation returns why the log may end below the last committed height, or nil. Invalid bytes come from
// an interrupted write or from damage. Every Load reports them until ClearTruncation.
func (s *Store) GetTruncation() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.truncation
}

// ClearTruncation records that the log has reached the height of the chain.
func (s *Store) ClearTruncation() error {
	return s.runWrite("remove "+truncatedName, func() error {
		err := s.directory.removeFileDurably(truncatedName)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.truncation = nil
		return err
	})
}

// saveTruncation precedes the new segment that hides the invalid bytes from a later Load.
func (s *Store) saveTruncation() error {
	if s.truncation == nil {
		return nil
	}
	return s.directory.writeFileDurably(truncatedName, nil)
}

func (s *Store) loadTruncation() error {
	_, err := s.directory.fs.Stat(s.directory.getPath(truncatedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if s.truncation == nil {
		s.truncation = fmt.Errorf("an earlier start found the end of the log in %s invalid or missing", s.directory.path)
	}
	return err
}
