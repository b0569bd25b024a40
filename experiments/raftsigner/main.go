// Command raftsigner measures the design that lost to leaderless acknowledgement: every vote goes
// through an etcd/raft log. It uses the product's transport, log, protection rules and benchmark, so
// only the replication differs. It never recovers its log, and protects nothing across a restart.
// journal/decisions/signer-raft.md has the results.
//
//	go run ./raftsigner -rows 'two-nodes|freeze-a' -runs 3
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"regexp"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/testnet/signerbench"
)

const (
	raftChild       = "raft-child"
	leaderlessChild = "leaderless-child"
)

func main() {
	rows := flag.String("rows", "two-nodes|one-node|slow-disk|kill-a|freeze-a|stall-disk-a|saturation",
		"regular expression of row names")
	runCount := flag.Int("runs", 1, "number of times to measure both designs in turn")
	duration := flag.Duration("duration", 3*time.Second, "length of each measurement")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	var err error
	switch flag.Arg(0) {
	case raftChild:
		err = signerbench.RunChild(ctx, flag.Arg(1), runReplica)
	case leaderlessChild:
		err = signerbench.RunChild(ctx, flag.Arg(1), server.Run)
	default:
		err = compareDesigns(ctx, *rows, *runCount, *duration)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func compareDesigns(ctx context.Context, rows string, runCount int, duration time.Duration) error {
	filter, err := regexp.Compile("^(" + rows + ")/" + string(signerbench.SignerNative) + "$")
	if err != nil {
		return err
	}
	for range runCount {
		for _, child := range []string{leaderlessChild, raftChild} {
			log.Print(child)
			options := signerbench.Options{Duration: duration, ChildArguments: []string{child}, IsExperiment: child == raftChild}
			if _, err := signerbench.MeasureAll(ctx, options, filter, 1, os.Stdout); err != nil {
				return err
			}
		}
	}
	return nil
}
