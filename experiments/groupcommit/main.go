// Command groupcommit compares three ways to make a burst of votes durable, on the product's log:
// one sync per vote in one log, one log per key, and group commit, which the product uses.
// journal/decisions/signer-group-commit.md has the results.
//
//	go run ./groupcommit -runs 3
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/signer/wal"
	"github.com/haltsafe/haltsafe/internal/testnet/disk"
)

const (
	voteSize   = 110
	burstPause = 20 * time.Millisecond
)

// committer returns once the key's record is durable.
type committer func(keyIndex int, record []byte) error

type design struct {
	name       string
	logPerKey  bool
	newCommits func(logs []*wal.Log) committer
}

var designs = []design{
	{"sync-per-vote", false, newSerialCommitter},
	{"log-per-key", true, func(logs []*wal.Log) committer {
		return func(keyIndex int, record []byte) error { return writeBatch(logs[keyIndex], [][]byte{record}) }
	}},
	{"group-commit", false, newGroupCommitter},
}

func writeBatch(target *wal.Log, records [][]byte) error {
	if target.ShouldCompact() {
		return target.Compact(records)
	}
	return target.Append(records)
}

func newSerialCommitter(logs []*wal.Log) committer {
	var mutex sync.Mutex
	return func(_ int, record []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		return writeBatch(logs[0], [][]byte{record})
	}
}

// newGroupCommitter lets the first vote of a batch write it, as soon as the previous write ends.
func newGroupCommitter(logs []*wal.Log) committer {
	type batch struct {
		records [][]byte
		written chan struct{}
		err     error
	}
	var batchMutex, writeMutex sync.Mutex
	var open *batch
	return func(_ int, record []byte) error {
		batchMutex.Lock()
		isFirst := open == nil
		if isFirst {
			open = &batch{written: make(chan struct{})}
		}
		own := open
		own.records = append(own.records, record)
		batchMutex.Unlock()
		if isFirst {
			writeMutex.Lock()
			batchMutex.Lock()
			open = nil
			batchMutex.Unlock()
			own.err = writeBatch(logs[0], own.records)
			writeMutex.Unlock()
			close(own.written)
		}
		<-own.written
		return own.err
	}
}

// measureDesign returns the sorted latencies of all votes. A zero syncTime uses the real disk.
func measureDesign(
	candidate design, keyCount int, syncTime, duration time.Duration,
) (latencies []time.Duration, err error) {
	directory, err := os.MkdirTemp("", "groupcommit-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	fileSystem, logs := disk.NewFS(vfs.Default, disk.Config{FlushP50: syncTime, FlushP99: syncTime}), make([]*wal.Log, 1)
	if candidate.logPerKey {
		logs = make([]*wal.Log, keyCount)
	}
	for index := range logs {
		if logs[index], _, err = wal.Open(fileSystem, filepath.Join(directory, fmt.Sprint(index))); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, logs[index].Close()) }()
		if err := logs[index].Compact(nil); err != nil {
			return nil, err
		}
	}
	commit := candidate.newCommits(logs)
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(burstPause) {
		burst, started := make([]time.Duration, keyCount), time.Now()
		var votes errgroup.Group
		for index := range burst {
			votes.Go(func() error {
				defer func() { burst[index] = time.Since(started) }()
				return commit(index, make([]byte, voteSize))
			})
		}
		if err := votes.Wait(); err != nil {
			return nil, err
		}
		latencies = append(latencies, burst...)
	}
	slices.Sort(latencies)
	return latencies, nil
}

func main() {
	runCount := flag.Int("runs", 1, "number of times to measure every design in turn")
	duration := flag.Duration("duration", time.Second, "length of each measurement")
	flag.Parse()
	fmt.Println("design keys emulated_sync p50 p99")
	for range *runCount {
		for _, load := range []struct {
			keyCount int
			syncTime time.Duration
		}{{1, 0}, {60, 0}, {600, 0}, {60, 10 * time.Millisecond}} {
			for _, candidate := range designs {
				latencies, err := measureDesign(candidate, load.keyCount, load.syncTime, *duration)
				if err != nil {
					log.Fatal(err)
				}
				fmt.Println(candidate.name, load.keyCount, load.syncTime,
					latencies[len(latencies)/2].Round(10*time.Microsecond),
					latencies[len(latencies)*99/100].Round(10*time.Microsecond))
			}
		}
	}
}
