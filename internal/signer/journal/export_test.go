package journal

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func signPrecommit(height int64, block byte) Signature {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signature := Signature{Key: "key", PublicKey: chain.PublicKey(privateKey[32:]), ChainID: "hub", Node: "primary"}
	signature.Position = chain.Position{Height: height, Step: chain.StepPrecommit}
	signature.Block = chain.BlockID{Hash: chain.Hash{block}, PartsHash: chain.Hash{1}, PartCount: 1, Time: 1e18 + 1}
	signature.Signature = chain.Signature(ed25519.Sign(privateKey, signature.SignBytes("hub")))
	return signature
}

// writeAuditSegment returns a closed segment with one batch for each element of batches.
func writeAuditSegment(t *testing.T, batches ...[]Signature) []byte {
	audit := Open(Config{Replica: "a", Directory: t.TempDir(), MaxSize: 1 << 30, IsAudit: true}, time.Now())
	for _, batch := range batches {
		for _, signature := range batch {
			audit.AddSignature(time.Now(), signature)
		}
		require.NoError(t, audit.Flush())
	}
	require.NoError(t, audit.Close())
	list, err := audit.ReadSegments(Read{Replica: "a"})
	require.NoError(t, err)
	result, err := audit.ReadSegments(Read{Replica: "a", Name: list.Segments[0].Name})
	require.NoError(t, err)
	return result.Content
}

// exportCopies returns the JSON lines from offset on, and the next offset. A nil copy is unreadable.
func exportCopies(t *testing.T, offset int64, contents ...[]byte) (string, int64) {
	var lines bytes.Buffer
	var copies []SegmentCopy
	for _, content := range contents {
		size := int64(max(len(content), len(contents[len(contents)-1])))
		copies = append(copies, SegmentCopy{Size: size, ReadContent: func(offset int64) ([]byte, error) {
			const readSize = 100
			if content == nil {
				return nil, syscall.EIO
			}
			return content[offset:min(size, offset+readSize)], nil
		}})
	}
	decoder := SegmentDecoder{Offset: offset, EndTime: time.Now()}
	encodeEntry := func(entry AuditEntry) error { return json.NewEncoder(&lines).Encode(entry) }
	require.NoError(t, decoder.DecodeCopies(copies, encodeEntry))
	return lines.String(), decoder.Offset
}

func exportContent(t *testing.T, content []byte, offset int64) (string, int64) {
	return exportCopies(t, offset, content)
}

func TestRecoverUnflushedSignaturesAfterCrash(t *testing.T) {
	config := Config{Replica: "a", Directory: t.TempDir(), MaxSize: 1 << 30, IsAudit: true}
	crashed := Open(config, time.Now())
	for height := range int64(4) {
		crashed.AddSignature(time.Now(), signPrecommit(height+1, 1))
		if height+1 == 2 { // These two entries share their content.
			crashed.AddSignature(time.Now(), signPrecommit(2, 1))
		}
		require.NoError(t, crashed.WriteTail())
		switch height + 1 {
		case 1:
			require.NoError(t, crashed.Flush())
		case 3: // A second crash tears this line, before the recovered signatures are flushed.
			content, err := os.ReadFile(crashed.getTailPath())
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(crashed.getTailPath(), content[:len(content)-9], 0o600))
			crashed = Open(config, time.Now())
		}
	}
	require.NoError(t, Open(config, time.Now()).Close())
	require.NoError(t, Open(config, time.Now()).Close()) // It must recover nothing.

	list, err := crashed.ReadSegments(Read{Replica: "a"})
	require.NoError(t, err)
	var signatures []Signature
	for _, segment := range list.Segments {
		result, err := crashed.ReadSegments(Read{Replica: "a", Name: segment.Name})
		require.NoError(t, err)
		lines, _ := exportContent(t, result.Content, 0)
		for line := range strings.Lines(lines) {
			var entry AuditEntry
			require.NoError(t, json.Unmarshal([]byte(line), &entry))
			signatures = append(signatures, entry.Signature.Signature)
		}
	}
	expected := []Signature{signPrecommit(1, 1), signPrecommit(2, 1), signPrecommit(2, 1), signPrecommit(4, 1)}
	require.Equal(t, expected, signatures)
	require.Equal(t, GapCrash, list.Gaps[0].Cause)
}

func BenchmarkWriteTail(b *testing.B) {
	audit, signature := Open(Config{Replica: "a", Directory: b.TempDir(), MaxSize: 1 << 30, IsAudit: true}, time.Now()),
		signPrecommit(1, 1)
	for b.Loop() {
		for range 60 {
			audit.queueTailEntry(time.Now(), signature)
		}
		require.NoError(b, audit.WriteTail())
	}
}

func TestExportReadsDamagedBatchFromAnotherCopy(t *testing.T) {
	content := writeAuditSegment(t, []Signature{signPrecommit(1, 1)}, []Signature{signPrecommit(2, 1)})
	expected, _ := exportContent(t, content, 0)
	for index := range content {
		for _, value := range []byte{content[index] ^ 1, '\n'} {
			damaged := bytes.Clone(content)
			damaged[index] = value
			lines, offset := exportCopies(t, 0, damaged, nil, content)
			require.Equal(t, expected, lines, "index=%d value=%d", index, value)
			require.Equal(t, int64(len(content)), offset)
		}
	}
}

func TestOnlyJournalShortensCommandAndKeepsItsError(t *testing.T) {
	detail := strings.Repeat("node=<key> ", 20_000) + "the error"
	for _, isAudit := range []bool{false, true} {
		journal := Open(Config{Replica: "a", Directory: t.TempDir(), MaxSize: 1 << 30, IsAudit: isAudit}, time.Now())
		journal.AddEntry(Entry{Time: time.Now(), Event: Event{Kind: KindCommand, Detail: detail}})
		require.NoError(t, journal.Flush())
		result, err := journal.ReadSegments(Read{Replica: "a", Name: journal.writer.getActiveName()})
		require.NoError(t, err)
		line, _ := exportContent(t, result.Content, 0)
		require.NoError(t, new(Verifier).VerifyLines(strings.NewReader(line)))
		require.Contains(t, line, `the error"`)
		require.Equal(t, isAudit, strings.Count(line, "node=") == 20_000)
	}
}

func TestExportContinuesAfterEveryPartialCopy(t *testing.T) {
	content := writeAuditSegment(t, []Signature{signPrecommit(1, 1)}, []Signature{signPrecommit(2, 1)})
	expected, _ := exportContent(t, content, 0)
	require.Equal(t, 2, strings.Count(expected, `"node":"primary"`))
	for size := range content {
		first, offset := exportContent(t, content[:size], 0)
		second, offset := exportContent(t, content, offset)
		require.Equal(t, expected, first+second, "size=%d", size)
		require.Equal(t, int64(len(content)), offset)
	}
}

func TestExportReportsDamageAndOverflow(t *testing.T) {
	var burst []Signature
	for height := range int64(maxPendingKeyEntryCount + 1) {
		burst = append(burst, signPrecommit(2+height, 1))
	}
	content := writeAuditSegment(t, []Signature{signPrecommit(1, 1)}, burst)
	content[bytes.IndexByte(content, '\t')+50]++
	lines, _ := exportContent(t, content, 0)
	require.Regexp(t, `(?s)^[^\n]*"until":"[^"]+","cause":"damage".*"cause":"overflow"`, lines)
	var verifier Verifier
	require.NoError(t, verifier.VerifyLines(strings.NewReader(lines)))
	require.Equal(t, AuditCounts{SignatureCount: maxPendingKeyEntryCount, GapCount: 2}, verifier.Counts)
}

func TestVerifierFindsChangedFieldAndDoubleSignature(t *testing.T) {
	line, _ := exportContent(t, writeAuditSegment(t, []Signature{signPrecommit(7, 1)}), 0)
	verifyText := func(text string) error { return new(Verifier).VerifyLines(strings.NewReader(text)) }
	require.NoError(t, verifyText("\ufeff"+strings.ReplaceAll(line+"\n"+line, "\n", "\r\n")))
	for old, changed := range map[string]string{
		`"height":7`: `"height":8`, `"hub"`: `"other"`, `"hash":"01`: `"hash":"02`, `"public_key":"O`: `"public_key":"P`,
		`"signature":{`: `"other":{`,
	} {
		require.Contains(t, line, old)
		require.ErrorContains(t, verifyText(line+strings.Replace(line, old, changed, 1)), "line 2", old)
	}
	conflict, _ := exportContent(t, writeAuditSegment(t, []Signature{signPrecommit(7, 2)}), 0)
	require.ErrorContains(t, verifyText(line+conflict), "double signature")
}

// One iteration records the prevotes and precommits of five blocks, and flushes them.
func BenchmarkAuditRecord(b *testing.B) {
	for _, keyCount := range []int{1, 60, 10_000} {
		b.Run(fmt.Sprint("keys=", keyCount), func(b *testing.B) {
			audit := Open(Config{Replica: "a", Directory: b.TempDir(), MaxSize: 1 << 40, IsAudit: true}, time.Now())
			signatures := make([]Signature, keyCount)
			for index := range signatures {
				signatures[index] = signPrecommit(1, 1)
				signatures[index].Key = fmt.Sprint("validator-", index)
				_, _ = rand.Read(signatures[index].PublicKey[:])
			}
			for b.Loop() {
				for range 10 {
					for index := range signatures {
						signatures[index].Height++
						_, _ = rand.Read(signatures[index].Signature[:])
						audit.AddSignature(time.Now(), signatures[index])
					}
				}
				require.NoError(b, audit.Flush())
			}
			signatureCount := float64(b.N * 10 * keyCount)
			b.ReportMetric(float64(audit.writer.active.Load().Size)/signatureCount, "bytes/signature")
			b.ReportMetric(float64(b.Elapsed())/signatureCount, "ns/signature")
		})
	}
}
