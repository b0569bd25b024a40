package app

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const (
	// retainedCheckpointCount is two, because the newest may be damaged, or at the height of a halt, where no
	// later header proves it to a peer.
	retainedCheckpointCount = 2
	checkpointPrefix        = "checkpoint-"
	temporaryCheckpointName = "checkpoint.tmp"
)

// checkpointStore is the directory of checkpoint files.
type checkpointStore struct {
	fs        vfs.FS
	directory string
	interval  int64
	logger    *slog.Logger
	writers   sync.WaitGroup

	mutex sync.Mutex
	// files has an entry for each durable file, by height. That of a damaged file is nil.
	files         map[int64]*checkpoint
	pinnedHeights []int64
	barrier       func() error
	pending       *pendingCheckpoint
	isSyncing     bool
	writeErr      error
}

func openCheckpointStore(fs vfs.FS, directory string, interval int64, logger *slog.Logger) (*checkpointStore, error) {
	s := &checkpointStore{
		fs: fs, directory: directory, interval: interval, logger: logger,
		files: map[int64]*checkpoint{}, barrier: skipBarrier,
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, checkpointPrefix)
		height, err := strconv.ParseInt(suffix, 10, 64)
		if !hasPrefix || err != nil {
			continue
		}
		s.files[height], err = readCheckpointFile(s, height, readCheckpoint)
		if err != nil {
			return nil, err
		}
	}
	// A killed process may have left a rename that is visible but not durable.
	return s, durable.SyncDirectory(fs, directory)
}

func (s *checkpointStore) getPath(height int64) string {
	return s.fs.PathJoin(s.directory, checkpointPrefix+strconv.FormatInt(height, 10))
}

// readCheckpointFile applies read to the file of height. A damaged file is reported, withdrawn from use
// and left on disk, and gives the zero result without an error.
func readCheckpointFile[Result any](
	s *checkpointStore, height int64, read func(*io.SectionReader) (Result, error),
) (Result, error) {
	var result, zero Result
	path := s.getPath(height)
	err := durable.ReadFile(s.fs, path, func(file *io.SectionReader) (err error) {
		result, err = read(file)
		return err
	})
	if !errors.Is(err, errDamaged) {
		return result, err
	}
	s.logger.Error("application checkpoint is damaged", "path", path, "error", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.files[height]; exists {
		s.files[height] = nil
	}
	return zero, nil
}

// loadNewest returns the newest state that matches its hash, or nil.
func (s *checkpointStore) loadNewest() (*state, error) {
	for _, entry := range slices.Backward(s.listCheckpoints()) {
		if loaded, err := readCheckpointFile(s, entry.header.Height, entry.loadState); loaded != nil || err != nil {
			return loaded, err
		}
	}
	return nil, nil
}

// listCheckpoints returns the checkpoints that are not known to be damaged, oldest first.
func (s *checkpointStore) listCheckpoints() (entries []*checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, height := range s.listIntactHeights() {
		entries = append(entries, s.files[height])
	}
	return entries
}

// listIntactHeights requires mutex.
func (s *checkpointStore) listIntactHeights() []int64 {
	isDamaged := func(height int64) bool { return s.files[height] == nil }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), isDamaged)
}

// getRetainHeight returns the height of the oldest checkpoint that no newer ones have replaced. It requires mutex.
func (s *checkpointStore) getRetainHeight() int64 {
	heights := s.listIntactHeights()
	if len(heights) == 0 {
		return 0
	}
	return heights[max(0, len(heights)-retainedCheckpointCount)]
}

func (s *checkpointStore) setPinnedHeights(heights []int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinnedHeights = heights
}

// isReplaced requires mutex.
func (s *checkpointStore) isReplaced(height int64) bool {
	return height < s.getRetainHeight() && !slices.Contains(s.pinnedHeights, height)
}

// removeCheckpoints calls isObsolete under mutex, and removes the files outside it.
func (s *checkpointStore) removeCheckpoints(isObsolete func(height int64) bool) (err error) {
	s.mutex.Lock()
	var paths []string
	for height := range s.files {
		if isObsolete(height) {
			paths = append(paths, s.getPath(height))
			delete(s.files, height)
		}
	}
	s.mutex.Unlock()
	for _, path := range paths {
		err = errors.Join(err, durable.RemoveIfPresent(s.fs, path))
	}
	return err
}
