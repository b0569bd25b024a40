package client

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"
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

// reloadCredentials follows added, changed and deleted files. An invalid file changes nothing.
func (c *Client) reloadCredentials(ctx context.Context) {
	files, err := listCredentialFiles(c.directory)
	if err != nil {
		c.environment.Logger.Error("cannot list signer credentials", "error", err)
		return
	}
	for path, version := range files {
		if c.files[path] == version {
			continue
		}
		credential, err := ReadCredential(path)
		if err == nil {
			err = c.checkKey(path, credential)
		}
		if err != nil {
			c.environment.Logger.Error("ignoring signer credential", "error", err)
			continue
		}
		c.applyAndDeliver(func(now time.Duration) { c.replaceLinks(ctx, now, path, credential) })
	}
	for path := range c.files {
		if _, found := files[path]; !found {
			c.applyAndDeliver(func(now time.Duration) { c.replaceLinks(ctx, now, path, Credential{}) })
		}
	}
	c.files = files
}
