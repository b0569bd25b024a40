package execution

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executionpb"
	"github.com/haltsafe/haltsafe/internal/platform/durable"
)

const temporarySuffix = ".tmp"

// EvidenceFiles keeps the evidence that entered the network at this node on disk until it is committed or stale.
// Each offender has one file with a PoolMessage, named by its address.
type EvidenceFiles struct {
	executor   *Executor
	fileSystem vfs.FS
	directory  string

	// mutex guards the files, and saved, which has their content by name.
	mutex sync.Mutex
	saved map[string]offenseList
}

// OpenEvidenceFiles submits the evidence in directory to executor.
func OpenEvidenceFiles(executor *Executor, fileSystem vfs.FS, directory string) (*EvidenceFiles, error) {
	files := &EvidenceFiles{
		executor: executor, fileSystem: fileSystem, directory: directory, saved: map[string]offenseList{},
	}
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("create the directory of evidence: %w", err)
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, fmt.Errorf("list saved evidence: %w", err)
	}
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			continue
		}
		// A file that fails stays on disk: a node with older data may accept it at a later start.
		if err := files.loadFile(name); err != nil {
			executor.config.Logger.Warn("cannot use saved evidence", "path", fileSystem.PathJoin(directory, name), "error", err)
		} else {
			files.saved[name] = nil
		}
	}
	return files, nil
}

func (f *EvidenceFiles) loadFile(name string) error {
	var message executionpb.PoolMessage
	if err := durable.ReadFile(f.fileSystem, f.fileSystem.PathJoin(f.directory, name), func(file *io.SectionReader) error {
		content, err := io.ReadAll(file)
		return errors.Join(err, message.UnmarshalVT(content))
	}); err != nil {
		return err
	}
	if message.GetVersion() != poolMessageVersion {
		return fmt.Errorf("format version is %d, expected %d", message.GetVersion(), poolMessageVersion)
	}
	var errs []error
	for _, encoded := range message.GetEvidence() {
		evidence, err := chain.DecodeEvidence(encoded)
		if err == nil {
			err = f.executor.SubmitEvidence(evidence)
		}
		if !errors.Is(err, chain.ErrStaleEvidence) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// SubmitEvidence is Executor.SubmitEvidence, but returns only once the evidence is on disk.
func (f *EvidenceFiles) SubmitEvidence(evidence *chain.Evidence) error {
	if err := f.executor.SubmitEvidence(evidence); err != nil {
		return err
	}
	return f.updateFiles()
}

// Run saves what is submitted to the executor directly, and removes what is no longer pending, until ctx ends.
func (f *EvidenceFiles) Run(ctx context.Context) error {
	for isRunning := true; isRunning; {
		isRunning = f.executor.pool.evidenceSignal.Wait(ctx)
		if err := f.updateFiles(); err != nil {
			f.executor.config.Logger.Warn("pending evidence is only in memory", "error", err)
		}
	}
	return nil
}

func (f *EvidenceFiles) updateFiles() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	pending := f.executor.pool.getLocalOffenses()
	if maps.EqualFunc(pending, f.saved, slices.Equal) {
		return nil
	}
	var errs []error
	for name, offenses := range pending {
		if !slices.Equal(offenses, f.saved[name]) {
			errs = append(errs, f.writeFile(name, offenses))
		}
	}
	for name := range f.saved {
		if pending[name] == nil {
			errs = append(errs, durable.RemoveIfPresent(f.fileSystem, f.fileSystem.PathJoin(f.directory, name)))
		}
	}
	if err := errors.Join(append(errs, durable.SyncDirectory(f.fileSystem, f.directory))...); err != nil {
		return fmt.Errorf("save evidence: %w", err)
	}
	f.saved = pending
	return nil
}

func (f *EvidenceFiles) writeFile(name string, offenses offenseList) error {
	message := &executionpb.PoolMessage{Version: poolMessageVersion}
	for _, evidence := range offenses {
		message.Evidence = append(message.Evidence, evidence.Bytes())
	}
	path := f.fileSystem.PathJoin(f.directory, name)
	return durable.ReplaceFile(f.fileSystem, path+temporarySuffix, path, chain.MustMarshal(message))
}
