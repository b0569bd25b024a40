package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const reloadInterval = time.Second

// fileVersion tells whether a file has changed since it was read.
type fileVersion struct{ modified, size int64 }

func listCredentialFiles(directory string) (map[string]fileVersion, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	files := map[string]fileVersion{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") || filepath.Ext(entry.Name()) != credentialExtension {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		info, err := os.Stat(path)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		files[path] = fileVersion{info.ModTime().UnixNano(), info.Size()}
	}
	return files, nil
}

// reloadCredentials follows added, changed and deleted files. An invalid file changes nothing. It is read again on each
// call, since the remedy, such as a new owner or the deletion of another file, need not change its version.
func (m *Multiplexer) reloadCredentials(ctx context.Context) {
	files, err := listCredentialFiles(m.directory)
	if err != nil {
		m.environment.Logger.Error("cannot list signer credentials", "error", err)
		return
	}
	read, fileErrors := map[string]Credential{}, map[string]string{}
	for path, version := range files {
		if m.files[path] == version && m.fileErrors[path] == "" {
			continue
		}
		if credential, err := ReadCredential(path); err != nil {
			fileErrors[path] = err.Error()
		} else {
			read[path] = credential
		}
	}
	if m.files == nil || len(read) > 0 || !maps.Equal(m.files, files) {
		m.applyAndDeliver(func(now time.Duration) { maps.Copy(fileErrors, m.replaceCredentials(ctx, now, files, read)) })
	}
	for path, message := range fileErrors {
		if message != m.fileErrors[path] || files[path] != m.files[path] {
			m.environment.Logger.Error("ignoring signer credential", "error", message)
		}
	}
	m.files, m.fileErrors = files, fileErrors
}

// replaceCredentials applies the files that have been read, and forgets those that files lacks. It does both in one
// step, so that a key that moves to another file keeps its session. It returns the error of each refused file.
func (m *Multiplexer) replaceCredentials(
	ctx context.Context, now time.Duration, files map[string]fileVersion, read map[string]Credential,
) (fileErrors map[string]string) {
	fileErrors = map[string]string{}
	for path := range m.credentials {
		if _, found := files[path]; !found {
			delete(m.credentials, path)
			m.replaceLinks(ctx, now, path, Credential{})
			m.undelivered.HaveKeysChanged = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(read)) {
		if err := m.checkCredential(path, read[path]); err != nil {
			fileErrors[path] = err.Error()
			continue
		}
		if m.credentials[path].PEM != read[path].PEM {
			m.undelivered.HaveKeysChanged = true
		}
		m.credentials[path] = read[path]
		m.replaceLinks(ctx, now, path, read[path])
	}
	m.updateKeys(now)
	return fileErrors
}

// checkCredential decides whether credential may replace that of path.
func (m *Multiplexer) checkCredential(path string, credential Credential) error {
	if credential.ChainID != m.options.ChainID {
		return fmt.Errorf("%s is for chain %q, but this node is on chain %q", path, credential.ChainID, m.options.ChainID)
	}
	limit := m.options.MaxKeyCount
	if limit == 0 {
		return nil
	}
	credentials := maps.Clone(m.credentials)
	credentials[path] = credential
	if count := len(collectKeys(credentials)); count > limit {
		return fmt.Errorf("%s would give this node %d keys, limit is %d", path, count, limit)
	}
	return nil
}

func collectKeys(credentials map[string]Credential) map[chain.PublicKey]bool {
	keys := map[chain.PublicKey]bool{}
	for _, credential := range credentials {
		for _, key := range credential.ListKeys() {
			keys[key] = true
		}
	}
	return keys
}

// updateKeys gives the group exactly the keys of the credentials.
func (m *Multiplexer) updateKeys(now time.Duration) {
	keys := collectKeys(m.credentials)
	for _, key := range m.group.ListKeys() {
		if !keys[key] {
			m.group.RemoveKey(key)
		}
	}
	for key := range keys {
		m.group.AddKey(now, key)
	}
}
