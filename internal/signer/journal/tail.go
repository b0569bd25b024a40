package journal

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// tailName is the file with the signatures since the last Flush. It is never synced, so it outlasts a crash of the
// process, but not a power loss. Each line is a JSON list of tailEntry.
const tailName = ".unflushed.v1"

type tailEntry struct {
	// Content is nil if it is that of the previous entry.
	Content   *signedContent  `json:"content,omitempty"`
	UnixNano  int64           `json:"time"`
	Route     route           `json:"route"`
	Signature chain.Signature `json:"signature"`
}

// queueTailEntry requires mutex.
func (j *Journal) queueTailEntry(now time.Time, signature Signature) {
	entry := tailEntry{nil, now.UnixNano(), route{signature.Key, signature.PublicKey, signature.Node}, signature.Signature}
	content := signedContent{signature.ChainID, signature.Message}
	if len(j.unwritten) == 0 || content != j.lastContent {
		entry.Content, j.lastContent = new(content), content
	}
	if j.unwritten = append(j.unwritten, entry); len(j.unwritten) == 1 {
		j.tailSignal.Send()
	}
}

func (j *Journal) getTailPath() string { return filepath.Join(j.config.Directory, tailName) }

// GetTailSignal returns a channel that has a value once WriteTail has a signature to write.
func (j *Journal) GetTailSignal() <-chan struct{} { return j.tailSignal }

// WriteTail passes the queued signatures to the operating system, so that Open finds them after a crash.
func (j *Journal) WriteTail() error {
	j.flushMutex.Lock()
	defer j.flushMutex.Unlock()
	j.mutex.Lock()
	entries := j.unwritten
	j.unwritten = nil
	j.mutex.Unlock()
	if len(entries) == 0 {
		return nil
	}
	line, err := json.Marshal(entries)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(j.getTailPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	// The line break comes first, so that it ends a torn predecessor.
	_, err = file.Write(append([]byte("\n"), line...))
	return errors.Join(err, file.Close())
}

// recoverTail queues the signatures that an earlier process has not flushed. What it cannot read lies in that
// process's gap.
func (j *Journal) recoverTail() {
	content, _ := os.ReadFile(j.getTailPath())
	for line := range bytes.Lines(content) {
		var entries []tailEntry
		if json.Unmarshal(line, &entries) != nil {
			continue
		}
		var content *signedContent
		for _, entry := range entries {
			if content = cmp.Or(entry.Content, content); content != nil && content.Message.Validate() == nil {
				j.queueSignature(time.Unix(0, entry.UnixNano), Signature{
					Key: entry.Route.Key, PublicKey: entry.Route.PublicKey, ChainID: content.ChainID, Node: entry.Route.Node,
					SignedMessage: chain.SignedMessage{Message: content.Message, Signature: entry.Signature},
				})
			}
		}
	}
}
