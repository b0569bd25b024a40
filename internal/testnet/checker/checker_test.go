package checker

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/load"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const startTime history.Time = 1_700_000_000e9

// sample is a correct history: three validators of equal power, the first of them the operator's,
// commit heights 1-10 at 1-10 s, halt, and commit heights 11-20 at 31-40 s.
type sample struct {
	scenario    *scenario.Scenario
	keys        []chain.PublicKey
	hosts       []string
	records     []history.Record
	loadRecords []load.Record
}

func computeTime(seconds float64) history.Time {
	return startTime.Add(scenario.Seconds(seconds).Duration())
}

func newVote(height int64, step chain.Step) chain.Message {
	id := chain.BlockID{Hash: chain.Hash{byte(height)}, PartsHash: chain.Hash{1}, PartCount: 1, Time: height}
	return chain.Message{Position: chain.Position{Height: height, Step: step}, Block: id}
}

func newSample() *sample {
	sample := &sample{scenario: scenario.NewUniform(3, 1), keys: []chain.PublicKey{{1}, {2}, {3}}, hosts: []string{"a"}}
	sample.scenario.Duration, sample.scenario.Transactions.PerSecond = 40, 10
	sample.scenario.Expect = []scenario.Expectation{
		{Check: "pace", From: 0, To: 10}, {Check: "halted", From: 12, To: 29}, {Check: "live", From: 29, To: 40},
	}
	sample.records = []history.Record{
		history.Validators{Keys: sample.keys, Powers: []int64{100, 100, 100}},
		history.Status{
			Node: "primary-1", Time: computeTime(25), Uptime: time.Minute, Height: 10, AppliedHeight: 10, Halted: true,
		},
		history.Launch{Host: "a"}, history.Inventory{Host: "a", RecordCounts: map[string]int{"primary-1": 20}},
		history.Usage{Host: "a", From: startTime, To: computeTime(40), NodeCount: 4, NodeCPUSeconds: 6, SignerCPUSeconds: 2},
	}
	for height := int64(1); height <= 20; height++ {
		seconds, hash := float64(height+height/11*20), chain.Hash{byte(height)}
		sample.addSignature(0, newVote(height, chain.StepProposal), seconds-0.25)
		for index := range sample.keys {
			sample.addSignature(index, newVote(height, chain.StepPrecommit), seconds-0.1)
		}
		sample.records = append(sample.records, history.Block{
			Height: height, BlockHash: hash, LastCommit: chain.Bitmap{7}, SuccessCount: 10,
		})
		for _, node := range []string{"primary-1", "validator-2"} {
			sample.records = append(sample.records, history.State{Node: node, Height: height, AppHash: "AA"},
				history.Answer{Node: node, Height: height, Time: computeTime(seconds)},
				history.Commit{Node: node, Height: height, BlockHash: hash, Signers: chain.Bitmap{7}, Time: computeTime(seconds)})
		}
	}
	id := load.TransactionID{1}
	sample.loadRecords = []load.Record{
		{Type: load.RecordStart, AccountCount: 2, InitialBalance: 100},
		{
			Type: load.RecordTransfers, Transfers: []load.Transfer{
				{ID: id, ArrivalNs: int64(computeTime(1)), Recipient: 1, Amount: 5, Fee: 1},
			},
		},
		{Type: load.RecordBlock, Height: 2, BlockHash: chain.Hash{2}.String(), Succeeded: []load.TransactionID{id}},
		{Type: load.RecordBalances, Height: 2, Values: encodeAccounts(94, 1, 105, 0)},
	}
	return sample
}

func encodeAccounts(balancesAndNonces ...uint64) (encoded []byte) {
	for _, value := range balancesAndNonces {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	return encoded
}

func (s *sample) addSignature(keyIndex int, message chain.Message, seconds float64) {
	s.records = append(s.records, history.Signature{
		PublicKey: s.keys[keyIndex], SignBytes: message.SignBytes("test"), Time: computeTime(seconds),
	})
}

func editRecords[R history.Record](sample *sample, edit func(*R)) {
	for index, record := range sample.records {
		if typed, isMatch := record.(R); isMatch {
			edit(&typed)
			sample.records[index] = typed
		}
	}
}

func (s *sample) write(t testing.TB) string {
	directory := t.TempDir()
	writer, err := history.NewWriter(directory, "test")
	require.NoError(t, err)
	require.NoError(t, writer.Append(s.records...))
	require.NoError(t, writer.Append(history.Run{
		Version: history.Version, Start: startTime, Scenario: s.scenario, Keys: s.keys, Hosts: s.hosts,
	}))
	for _, record := range s.loadRecords {
		require.NoError(t, writer.AppendObject(record))
	}
	require.NoError(t, writer.Close())
	return directory
}

func (s *sample) check(t *testing.T) *Report {
	report, err := Check(s.write(t))
	require.NoError(t, err)
	return report
}

func TestCorrectHistoryPassesWithExactFigures(t *testing.T) {
	sample := newSample()
	sample.addSignature(0, newVote(3, chain.StepPrecommit), 5) // A repeat is no conflict.
	editRecords(sample, func(block *history.Block) {
		if slices.Contains([]int64{4, 5, 9}, block.Height) {
			block.LastCommit = chain.Bitmap{6}
		}
	})
	report := sample.check(t)
	require.Empty(t, report.Failures)
	require.True(t, report.Passed)
	require.InDelta(t, 16.0/19, report.WorstKeySignedShare, 1e-9)
	require.Equal(t, 2, report.LongestMissedRun)
	require.Equal(t, MissedBlock{Height: 3, At: 3, Omitted: scenario.List{1}}, report.MissedBlocks[0])
	require.Equal(t, []float64{0.5, 5, 0.1}, []float64{
		report.BlocksPerSecond, report.TransfersPerSecond, report.CPUPerNodeBlock,
	})
	require.Equal(t, []Resume{{new(2.0), new(5.0)}}, report.Resume)
	require.InDelta(t, 250, report.CommitLatency.P99, 0.01)
	require.InDelta(t, 1000, report.TransactionLatency.P50, 0.01)
	require.EqualValues(t, 11, report.SlowestHeights[0].Height)
	first, last := report.Windows[0], report.Windows[2]
	require.Equal(t, []float64{1, 10, 0.1}, []float64{
		first.BlocksPerSecond, first.TransfersPerSecond, first.OfferedPerSecond,
	})
	require.Equal(t, []float64{0.7, 1}, []float64{first.WorstKeySignedShare, last.WorstKeySignedShare})
	require.Equal(t, []int{1, 0}, []int{first.TransactionLatency.Count, last.TransactionLatency.Count})
	var text bytes.Buffer
	require.NoError(t, report.WriteText(&text))
	require.True(t, strings.HasSuffix(text.String(), "PASSED\n"), text.String())
}

func TestPlantedViolationFails(t *testing.T) {
	addConflict := func(keyIndex int, edit func(*chain.Message)) func(*sample) {
		return func(sample *sample) {
			vote := newVote(5, chain.StepPrecommit)
			edit(&vote)
			sample.addSignature(keyIndex, vote, 6)
		}
	}
	addRecord := func(record history.Record) func(*sample) {
		return func(sample *sample) { sample.records = append(sample.records, record) }
	}
	for _, testCase := range []struct {
		name, expected string
		plant          func(*sample)
	}{
		{"other block", "double signature: validator 1", addConflict(0, func(vote *chain.Message) { vote.Block.Hash[9]++ })},
		{
			"nil vote", "double signature: validator 2", addConflict(1,
				func(vote *chain.Message) { vote.Block = chain.BlockID{} }),
		},
		{
			"only the timestamp", "double signature: validator 1",
			addConflict(0, func(vote *chain.Message) { vote.Block.Time++ }),
		},
		{
			"proposal", "double signature: validator 1", addConflict(0, func(vote *chain.Message) {
				vote.Step, vote.POLRound = chain.StepProposal, -1
			}),
		},
		{
			"fork", "fork at height 7", addRecord(history.Commit{
				Node: "standby-1", Height: 7, BlockHash: chain.Hash{99}, Signers: chain.Bitmap{7}, Time: computeTime(8),
			}),
		},
		{
			"exactly two thirds", "power 200 of 300", addRecord(history.Commit{
				Height: 7, BlockHash: chain.Hash{7}, Signers: chain.Bitmap{3}, Time: computeTime(8),
			}),
		},
		{
			"unrecorded signature", "no signer recorded", addRecord(history.Commit{
				Height: 7, Round: 1, BlockHash: chain.Hash{7}, Signers: chain.Bitmap{7}, Time: computeTime(8),
			}),
		},
		{"compact commit without a quorum", "power 200 of 300",
			addRecord(history.Commit{Height: 7, BlockHash: chain.Hash{7}, Power: 200, Time: computeTime(8)})},
		{"unrecorded late precommit", "the next block counts", func(sample *sample) {
			editRecords(sample, func(set *history.Validators) {
				set.Keys = append(slices.Clone(set.Keys), chain.PublicKey{4})
				set.Powers = append(set.Powers, 1)
			})
			editRecords(sample, func(block *history.Block) { block.LastCommit = chain.Bitmap{15} })
		}},
		{"lost record", "20 signatures and commits of primary-1, expected 21",
			addRecord(history.Inventory{RecordCounts: map[string]int{"primary-1": 21}})},
		{"missing host", "host b is missing", func(sample *sample) { sample.hosts = append(sample.hosts, "b") }},
		{"replaced host", "host a starts after time 0", func(sample *sample) {
			editRecords(sample, func(launch *history.Launch) { launch.Time = computeTime(1) })
		}},
		{"truncated host", "host b ends before the run does", func(sample *sample) {
			sample.hosts = append(sample.hosts, "b")
			sample.records = append(sample.records, history.Launch{Host: "b"}, history.Inventory{Host: "b"})
		}},
		{"answer goes back", "primary-1 answered at height 7 at 7.0 s, and then at height 3",
			addRecord(history.Answer{Node: "primary-1", Height: 3, Time: computeTime(7.5)})},
		{
			"diverging state", "state differs at height 7", addRecord(history.State{
				Node: "standby-1", Height: 7, AppHash: "BB",
			}),
		},
		{
			"lost transfer", "a transfer was lost", func(sample *sample) {
				sample.loadRecords[3].Values = encodeAccounts(100, 0, 100, 0)
			},
		},
		{
			"block that no node committed", "a client was told", func(sample *sample) {
				sample.loadRecords[2].BlockHash = chain.Hash{99}.String()
			},
		},
		{"missing load", "no record of the load", func(sample *sample) { sample.loadRecords = nil }},
		{"crash", "standby-1 exited by itself", addRecord(history.Exit{Process: "standby-1", Time: computeTime(3)})},
		{
			"failed event", "restore failed", addRecord(history.Event{
				Description: "restore", Error: "no space", Time: computeTime(3),
			}),
		},
		{
			"innocent tombstoned", "validator 1 was tombstoned", addRecord(history.Stake{
				PublicKey: chain.PublicKey{1}, Tombstoned: true,
			}),
		},
		{
			"halt not reported", "does not report the halt", addRecord(history.Status{
				Node: "validator-2", Time: computeTime(25), Uptime: time.Minute, Height: 10,
			}),
		},
		{
			"catching up at the halted height", "does not report the halt", addRecord(history.Status{
				Time: computeTime(25), Uptime: time.Minute, Height: 10, CatchingUp: true,
			}),
		},
		{"all nodes catching up", "none reports the halt", func(sample *sample) {
			editRecords(sample, func(status *history.Status) {
				status.Height, status.Halted, status.CatchingUp = 3, false, true
			})
		}},
		{
			"status without answer", "did not answer", addRecord(history.Status{
				Node: "validator-2", Time: computeTime(25), Uptime: time.Minute, Error: "timeout",
			}),
		},
		{
			"uncommitted height reported", "reports height 11", addRecord(history.Status{
				Time: computeTime(25), Height: 11, Halted: true,
			}),
		},
		{
			"commit during halt", "height 10 committed at 10.0 s", func(sample *sample) { sample.scenario.Expect[1].From = 9.5 },
		},
		{"slow blocks", "blocks a second", func(sample *sample) { sample.scenario.Expect[0].To = 12 }},
		{"few transfers", "transfers a second", func(sample *sample) { sample.scenario.Transactions.PerSecond = 12 }},
		{"few commits", "2 commits", func(sample *sample) { sample.scenario.Expect[2].To = 32 }},
		{
			"final gap", "no commit for 31.0 s", func(sample *sample) {

				sample.scenario.Duration, sample.scenario.Expect[2].To = 71, 71
				editRecords(sample, func(usage *history.Usage) { usage.To = computeTime(71) })

			},
		},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			sample := newSample()
			testCase.plant(sample)
			report := sample.check(t)
			require.False(t, report.Passed)
			require.Contains(t, report.Failures[0], testCase.expected)
			require.Equal(t, strings.HasPrefix(testCase.expected, "double signature"), report.ConflictingSignatures == 1)
			require.Equal(t, testCase.name == "fork", report.Forks == 1)
		})
	}
}

func TestRecoveredNeedsEveryKeyAndEveryNode(t *testing.T) {
	sample := newSample()
	sample.scenario.Stake = append(sample.scenario.Stake, []int64{1, 1})
	sample.keys = append(sample.keys, chain.PublicKey{4})
	sample.scenario.Expect = []scenario.Expectation{{Check: scenario.CheckRecovered, From: 30, To: 35}}
	addAnswer := func(node string, height int64, seconds float64) {
		sample.records = append(sample.records, history.Answer{Node: node, Height: height, Time: computeTime(seconds)})
	}
	addAnswer("standby-1", 10, 32)
	addAnswer("validator-3", 12, 36)
	addAnswer("validator-4", 12, 33)
	sample.addSignature(3, newVote(10, chain.StepPrecommit), 31)
	sample.addSignature(3, chain.Message{Position: newVote(11, chain.StepPrecommit).Position}, 31)
	require.Equal(t, []string{
		"recovered from 30 to 35 s: validator 4 signed none of 5 blocks",
		"recovered from 30 to 35 s: validator-3 answered no state query at height 11 or above",
		"recovered from 30 to 35 s: standby-1 answered no state query at height 11 or above",
	}, sample.check(t).Failures)

	addAnswer("standby-1", 11, 33)
	addAnswer("validator-3", 11, 33)
	sample.addSignature(3, newVote(12, chain.StepPrecommit), 32)
	require.Empty(t, sample.check(t).Failures)
}

func TestEquivocatorIsExemptButMustBeSlashed(t *testing.T) {
	sample := newSample()
	sample.scenario.Timeline = []scenario.Event{{Do: scenario.Equivocate, Who: []string{"validator:2"}}}
	sample.addSignature(1, chain.Message{Position: chain.Position{Height: 5, Step: chain.StepPrecommit}}, 6)
	require.Equal(t, []string{"validator 2 equivocated, but has slashed=false and tombstoned=false"},
		sample.check(t).Failures)
	sample.records = append(sample.records, history.Stake{PublicKey: sample.keys[1], Slashed: true, Tombstoned: true})
	require.Empty(t, sample.check(t).Failures)
}

func TestMigrationMustFinishOnlyInMigratedWindow(t *testing.T) {
	newMigration := func(from, to float64, finished bool) history.Record {
		return history.Migration{Target: "next", From: computeTime(from), To: computeTime(to), Finished: finished}
	}
	for _, testCase := range []struct {
		name, expectedFailure string
		records               []history.Record
	}{
		{"finished", "", []history.Record{newMigration(2, 5, true)}},
		{"resumed", "", []history.Record{newMigration(4, 7, true), newMigration(2, 3, false)}},
		{
			"unfinished", "to next at 2.0 s: UNFINISHED after 1.0 s", []history.Record{
				newMigration(2, 3, false), newMigration(11, 12, true),
			},
		},
		{"late", "finished after 9.0 s, expected it to finish in the window", []history.Record{newMigration(2, 11, true)}},
		{"early", "no migration started", []history.Record{newMigration(0, 1, true)}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			sample := newSample()
			sample.records = append(sample.records, testCase.records...)
			report := sample.check(t)
			require.Empty(t, report.Failures)
			require.Len(t, report.Migrations, len(testCase.records))

			sample.scenario.Expect = append(sample.scenario.Expect, scenario.Expectation{
				Check: scenario.CheckMigrated, From: 2, To: 10,
			})
			report = sample.check(t)
			require.Equal(t, testCase.expectedFailure == "", report.Passed)
			require.Contains(t, strings.Join(report.Failures, "\n"), testCase.expectedFailure)
		})
	}
}

func TestMergedAndCompressedHistoryGivesTheSameReport(t *testing.T) {
	directory, merged := newSample().write(t), filepath.Join(t.TempDir(), "history.jsonl.gz")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "killed.jsonl"), []byte(`{"type":"signature","pub`), 0o600))
	expected, err := Check(directory)
	require.NoError(t, err)
	require.NoError(t, history.Merge([]string{directory}, merged))
	actual, err := Check(merged)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestMinimalHistoryIsJudgedForSafety(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.txt")
	text := fmt.Sprintf("\ufeff{\"type\":\"commit\",\"node\":\"a\",\"height\":4,\"block_hash\":\"%x\"}\r\n\r\n"+
		`{"type":"other"}`+"\n"+`{"type":"commit","node":"b","height":4,"block_hash":"%v"}`, bytes.Repeat([]byte{0xab}, 32),
		chain.Hash{1})
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	report, err := Check(path)
	require.NoError(t, err)
	require.Equal(t, 1, report.Forks)

	require.NoError(t, os.WriteFile(path, []byte("{\n"+text), 0o600))
	_, err = Check(path)
	require.ErrorContains(t, err, "line 1")
}

func FuzzCheck(f *testing.F) {
	path := filepath.Join(f.TempDir(), "history.jsonl")
	require.NoError(f, history.Merge([]string{newSample().write(f)}, path))
	content, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if report, err := Check(path); err == nil {
			require.Equal(t, len(report.Failures) == 0, report.Passed)
			require.NoError(t, report.WriteText(new(bytes.Buffer)))
		}
	})
}
