package store

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/haltsafe/haltsafe/internal/platform/durable"
	"github.com/haltsafe/haltsafe/internal/store/storepb"
)

const (
	startedBlockName          = "started-block"
	startedBlockFormatVersion = 1
)

// StartedBlock is the last block that an external application was asked to execute. The zero value means none.
type StartedBlock struct {
	Height int64
	// ListenerID identifies the socket on which the application listened, or is empty if that is unknown.
	ListenerID string
	// VersionChecksum is that of the software version in the application's Info.
	VersionChecksum uint32 `json:",omitempty"`
	// SeemsRestarted is set if the application, or a proxy before it, has restarted since that request.
	SeemsRestarted bool `json:",omitempty"`
	// IsRefused is set if the application has answered with an error, possibly after it had executed the transactions.
	IsRefused bool `json:",omitempty"`
	// IsRecordLost is set if the store was lost, so that nobody knows whether the application has got the request.
	IsRecordLost bool `json:",omitempty"`
	// RejectedFingerprint identifies the results of the last attempt to repeat the block, if they were not committed.
	RejectedFingerprint []byte `json:",omitempty"`
	// IsFingerprintUnique means that the executions after that one gave other results, so only a restart reproduces it.
	IsFingerprintUnique bool `json:",omitempty"`
}

// SaveStartedBlock durably replaces the stored value. It runs for every block, so it overwrites the file with one sync.
// The record fits one sector, so an interrupted write leaves the previous value.
func (s *Store) SaveStartedBlock(started StartedBlock) error {
	body, err := json.Marshal(started)
	if err != nil {
		return err
	}
	return s.runWrite("save "+startedBlockName, func() (err error) {
		if s.startedBlockFile == nil {
			s.startedBlockFile, err = s.directory.fs.OpenReadWrite(s.directory.getPath(startedBlockName),
				vfs.WriteCategoryUnspecified)
			if err == nil {
				err = durable.SyncDirectory(s.directory.fs, s.directory.path)
			}
		}
		if err == nil {
			_, err = s.startedBlockFile.WriteAt(encodeRecord(startedBlockFormatVersion, &storepb.Record{}, body), 0)
		}
		if err != nil {
			return err
		}
		return s.startedBlockFile.SyncData()
	})
}

// LoadStartedBlock returns the value of the last SaveStartedBlock.
func (s *Store) LoadStartedBlock() (started StartedBlock, err error) {
	err = s.loadOptionalJSON(startedBlockName, startedBlockFormatVersion, &started)
	return started, err
}

// loadOptionalJSON leaves value unchanged if the file is missing or has no valid record.
func (s *Store) loadOptionalJSON(name string, maxVersion uint32, value any) error {
	item, err := s.directory.readRecord(name, maxVersion, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errInvalidRecord) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(item.body, value)
}
