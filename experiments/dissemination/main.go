// Command dissemination compares the product's data path with the two designs that it was chosen
// over: votes sent directly over a full mesh, and compact blocks over a gossiped mempool.
//
// It starts one process per node, with real TLS sockets and real signatures but no consensus, signer
// or disk. Heights follow the clock. The block designs leave out the verification of a block's
// transactions, which costs the same in both. See journal/vote-aggregation.md and journal/block-dissemination.md.
//
//	go run ./dissemination -design aggregated -nodes 260 -wan
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/testnet/link"
)

// parameters is the input of one node process.
type parameters struct {
	Design                string
	Index                 int
	Addresses             []netip.Addr
	ValidatorCount        int
	TransactionsPerSecond int
	HeightCount           int
	IsWideArea            bool
	Interval              time.Duration
	StartTime             time.Time
}

// measurement is the output of one node process, over all heights after warmupHeights.
type measurement struct {
	CPU                               time.Duration
	Messages, Bytes, SentBytes        uint64
	Latencies                         []time.Duration
	TransactionCount, PeakResidentKiB int64
}

func main() {
	var input parameters
	flag.StringVar(&input.Design, "design", "aggregated", "aggregated or direct votes; erasure or compact blocks")
	flag.IntVar(&input.ValidatorCount, "validators", 200, "validators; further nodes are standbys")
	flag.IntVar(&input.TransactionsPerSecond, "tx", 3000, "transactions of 200 bytes a second, in the block designs")
	flag.IntVar(&input.HeightCount, "heights", 15, "measured heights")
	flag.BoolVar(&input.IsWideArea, "wan", false, "put a third of the nodes 88 ms away from the rest")
	flag.DurationVar(&input.Interval, "interval", time.Second, "time per height")
	nodeCount := flag.Int("nodes", 260, "node processes")
	startupTime := flag.Duration("startup", 8*time.Second, "time for the nodes to connect")
	nodeInput := flag.String("node", "", "internal: run one node with these JSON parameters")
	flag.Parse()
	var err error
	if *nodeInput == "" {
		input.StartTime = time.Now().Add(*startupTime)
		err = runNetwork(input, *nodeCount)
	} else if err = json.Unmarshal([]byte(*nodeInput), &input); err == nil {
		err = runNode(input)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runNetwork(input parameters, nodeCount int) error {
	subnet, err := link.ReserveSubnet()
	if err != nil {
		return err
	}
	defer subnet.Close()
	for index := range nodeCount {
		input.Addresses = append(input.Addresses, subnet.GetAddress(index))
	}
	measurements := make([]measurement, nodeCount)
	var processes errgroup.Group
	for input.Index = range nodeCount {
		encoded, err := json.Marshal(input)
		executable, executableErr := os.Executable()
		if err = errors.Join(err, executableErr); err != nil {
			return err
		}
		command, result := exec.Command(executable, "-node", string(encoded)), &measurements[input.Index]
		command.Env, command.Stderr = append([]string{"GOMAXPROCS=2"}, os.Environ()...), os.Stderr
		processes.Go(func() error {
			output, err := command.Output()
			return errors.Join(err, json.Unmarshal(output, result))
		})
	}
	if err := processes.Wait(); err != nil {
		return err
	}
	return printSummary(input, measurements)
}

func printSummary(input parameters, measurements []measurement) error {
	var total, peak measurement
	for _, node := range measurements {
		total.CPU, peak.CPU = total.CPU+node.CPU, max(peak.CPU, node.CPU)
		total.Messages, total.Bytes, peak.SentBytes = total.Messages+node.Messages, total.Bytes+node.Bytes,
			max(peak.SentBytes, node.SentBytes)
		total.Latencies = append(total.Latencies, node.Latencies...)
		total.TransactionCount = total.TransactionCount + node.TransactionCount
		total.PeakResidentKiB = total.PeakResidentKiB + node.PeakResidentKiB
	}
	if len(total.Latencies) == 0 {
		return errors.New("no node completed any height")
	}
	slices.Sort(total.Latencies)
	heights, nodeBlocks := float64(input.HeightCount), float64(len(measurements)*input.HeightCount)
	fmt.Printf(
		"%s nodes=%d wan=%t: per node and block cpu=%.1f ms (busiest %.1f) received=%.0f messages, %.0f KiB (busiest "+
			"sender %.0f KiB) tx=%.0f; "+
			"latency p50=%d p99=%d ms; incomplete=%d; rss=%d MiB\n",
		input.Design, len(measurements), input.IsWideArea, 1000*total.CPU.Seconds()/nodeBlocks,
		1000*peak.CPU.Seconds()/heights, float64(total.Messages)/nodeBlocks, float64(total.Bytes)/nodeBlocks/1024,
		float64(peak.SentBytes)/heights/1024, float64(total.TransactionCount)/nodeBlocks,
		total.Latencies[len(total.Latencies)/2].Milliseconds(), total.Latencies[len(total.Latencies)*99/100].Milliseconds(),
		int(nodeBlocks)-len(total.Latencies), total.PeakResidentKiB/int64(len(measurements))/1024)
	return nil
}
