package journal

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// maxLineSize exceeds that of any AuditEntry in JSON, where one byte can take six.
	maxLineSize = 8 * maxAuditDetailSize
	// verificationChunkSize lines share a goroutine.
	verificationChunkSize = 256
)

// Verifier checks exported audit entries, and needs nothing from the cluster. The zero value is ready for use.
type Verifier struct {
	Counts AuditCounts

	mutex    sync.Mutex
	messages map[keySlot]unique.Handle[chain.Message]
}

type chainKey struct {
	chainID   string
	publicKey chain.PublicKey
}

type keySlot struct {
	key      unique.Handle[chainKey]
	position chain.Position
}

// VerifyLines fails for a line that is no entry, a signature that does not match its fields, and a second message for
// one slot, also across calls.
func (v *Verifier) VerifyLines(input io.Reader) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	for firstNumber, hasMore := 1, true; hasMore; firstNumber += verificationChunkSize {
		var lines [][]byte
		for len(lines) < verificationChunkSize && scanner.Scan() {
			lines = append(lines, bytes.Clone(scanner.Bytes()))
		}
		hasMore = len(lines) == verificationChunkSize
		chunkNumber := firstNumber
		group.Go(func() error {
			for index, line := range lines {
				if err := v.verifyLine(line); err != nil {
					return fmt.Errorf("line %d: %w", chunkNumber+index, err)
				}
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), scanner.Err())
}

func (v *Verifier) verifyLine(line []byte) error {
	if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(line) == 0 {
		return nil
	}
	var entry AuditEntry
	if err := json.Unmarshal(line, &entry); err != nil {
		return err
	}
	if entry.Signature != nil {
		if err := entry.Signature.verify(); err != nil {
			return err
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch v.Counts.AddEntry(entry); {
	case entry.Signature != nil:
		return v.addSignature(entry.Signature.Signature)
	case entry.Command == nil && entry.Gap == nil:
		return errors.New("the entry has no signature, command or gap")
	}
	return nil
}

// CountSlots counts each slot of each key once, although two replicas may have released its signature.
func (v *Verifier) CountSlots() int { return len(v.messages) }

func (s *ExportedSignature) verify() error {
	if err := s.Validate(); err != nil {
		return err
	}
	if !bytes.Equal(s.SignBytes, s.Message.SignBytes(s.ChainID)) {
		return fmt.Errorf("sign_bytes are not those of %v on chain %q", s.Message, s.ChainID)
	}
	if !s.PublicKey.Verify(s.SignBytes, s.SignedMessage.Signature) {
		return fmt.Errorf("the signature of %v is invalid for public key %v", s.Message, s.PublicKey)
	}
	return nil
}

func (v *Verifier) addSignature(signature Signature) error {
	if v.messages == nil {
		v.messages = map[keySlot]unique.Handle[chain.Message]{}
	}
	slot := keySlot{unique.Make(chainKey{signature.ChainID, signature.PublicKey}), signature.Position}
	if earlier, found := v.messages[slot]; found && earlier.Value() != signature.Message {
		return fmt.Errorf("double signature: public key %v has signed both %v and %v on chain %q",
			signature.PublicKey, earlier.Value(), signature.Message, signature.ChainID)
	}
	v.messages[slot] = unique.Make(signature.Message)
	return nil
}
