// Command blockstore compares ways to make a block durable when many nodes share one disk.
// Every writer stores one block at the same instant, once per interval; see journal/decisions/block-store.md.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const transactionSize = 200

// writeBlock makes block durable at height.
type writeBlock func(height int, block []byte) error

func openWriter(design, directory string, totalSize int) (writeBlock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if design == "pebble" || design == "pebble-indexed" {
		return openPebbleWriter(directory, design == "pebble-indexed")
	}
	path := filepath.Join(directory, "log")
	flags := os.O_CREATE | os.O_RDWR
	if design == "direct" || design == "direct-append" {
		flags |= syscall.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	switch design {
	case "append", "direct-append":
	case "preallocated":
		err = syscall.Fallocate(int(file.Fd()), 0, 0, int64(totalSize))
	case "recycled", "direct":
		if _, err = file.WriteAt(allocateAligned(totalSize), 0); err == nil {
			err = file.Sync()
		}
	default:
		err = fmt.Errorf("unknown design %q", design)
	}
	return func(height int, block []byte) error {
		if _, err := file.WriteAt(block, int64(height*len(block))); err != nil {
			return err
		}
		return syscall.Fdatasync(int(file.Fd()))
	}, err
}

func openPebbleWriter(directory string, indexTransactions bool) (writeBlock, error) {
	database, err := pebble.Open(directory, &pebble.Options{})
	return func(height int, block []byte) error {
		batch := database.NewBatch()
		key := binary.BigEndian.AppendUint64([]byte{0}, uint64(height))
		if err := batch.Set(key, block, nil); err != nil {
			return err
		}
		for offset := 0; indexTransactions && offset+transactionSize <= len(block); offset += transactionSize {
			if err := batch.Set(append(block[offset:offset+32:offset+32], key...), key, nil); err != nil {
				return err
			}
		}
		return batch.Commit(pebble.Sync)
	}, err
}

func allocateAligned(size int) []byte {
	buffer, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	exitOnError(err)
	return buffer
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	design := flag.String("design", "append",
		"append, preallocated, recycled, direct, direct-append, pebble or pebble-indexed")
	writerCount := flag.Int("writers", 260, "number of stores")
	blockCount := flag.Int("blocks", 10, "blocks per store")
	blockSize := flag.Int("size", 150*4096, "block size in bytes, a multiple of 4096")
	interval := flag.Duration("interval", time.Second, "time between blocks")
	flag.Parse()

	directory, err := os.MkdirTemp("", "blockstore")
	exitOnError(err)
	writers := make([]writeBlock, *writerCount)
	for index := range writers {
		writers[index], err = openWriter(*design, filepath.Join(directory, fmt.Sprint(index)), *blockCount**blockSize)
		exitOnError(err)
	}
	block := allocateAligned(*blockSize)
	latencies := make([]time.Duration, *writerCount**blockCount)
	startCPUTime := getProcessCPUTime()
	for height := range *blockCount {
		_, err := rand.Read(block)
		exitOnError(err)
		start := time.Now()
		var group sync.WaitGroup
		for index, write := range writers {
			group.Go(func() {
				exitOnError(write(height, block))
				latencies[height**writerCount+index] = time.Since(start)
			})
		}
		group.Wait()
		time.Sleep(*interval - time.Since(start))
	}
	cpuTimePerBlock := (getProcessCPUTime() - startCPUTime) / time.Duration(len(latencies))
	slices.Sort(latencies)
	fmt.Printf("%-15s p50 %v  p99 %v  CPU per store and block %v\n", *design,
		latencies[len(latencies)/2].Round(time.Millisecond), latencies[len(latencies)*99/100].Round(time.Millisecond),
		cpuTimePerBlock)
	exitOnError(os.RemoveAll(directory))
}
