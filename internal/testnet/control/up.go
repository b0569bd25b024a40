package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

const (
	readHeaderTimeout = 10 * time.Second
	requestTimeout    = 8 * time.Second
	retryDelay        = 500 * time.Millisecond
	// maxCommitLag is the number of blocks by which the printed commits may trail before they skip ahead.
	maxCommitLag = 20
)

// Options configure Up.
type Options struct {
	Network localnet.Options
	// RPCAddress is where requests are accepted for whichever node is running.
	RPCAddress string
	// Duration, if positive, is the time after which a ready network stops.
	Duration time.Duration
	Output   io.Writer
}

// Up runs a localnet with its load and prints each commit, until ctx ends.
func Up(ctx context.Context, options Options) (err error) {
	output := log.New(options.Output, "", 0)
	rpcListener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.RPCAddress)
	if err != nil {
		return fmt.Errorf("listen on --rpc %s: %w", options.RPCAddress, err)
	}
	defer rpcListener.Close()
	options.Network.OnEvent = func(event history.Event) {
		output.Println(strings.TrimSpace("* " + event.Description + " " + event.Error))
	}
	network, err := localnet.Start(options.Network)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Stop()) }()
	output.Printf("Starting %d validators as %d processes in %s", len(network.Manifest.Keys),
		len(network.ListRunningMembers()), network.Directory)
	if err := network.WaitUntilServing(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if options.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, options.Duration)
		defer cancel()
	}
	return serve(ctx, network, rpcListener, output)
}

func serve(ctx context.Context, network *localnet.Network, rpcListener net.Listener, output *log.Logger) error {
	directory, err := os.Open(string(network.Directory))
	if err != nil {
		return err
	}
	defer directory.Close()
	controlListener, err := new(net.ListenConfig).Listen(ctx, "unix", formatSocketPath(directory))
	if err != nil {
		return fmt.Errorf("create the control socket in %s: %w", network.Directory, err)
	}
	defer controlListener.Close()
	rpcURL := "http://" + rpcListener.Addr().String()
	if err := printInstructions(output, network, rpcURL); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	control := &server{lifetime: ctx, network: network, rpcURL: rpcURL}
	tasks.Go(func() error { return serveHTTP(ctx, controlListener, control.newHandler()) })
	proxy := newProxy(network.RankRunningNodes, func(text string) {
		network.RecordEvent(history.Event{Description: text})
	})
	tasks.Go(func() error { return serveHTTP(ctx, rpcListener, proxy) })
	tasks.Go(func() error { return network.RunLoad(ctx) })
	printCommits(ctx, output, network, rpcURL)
	return tasks.Wait()
}

func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readHeaderTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func printInstructions(output *log.Logger, network *localnet.Network, rpcURL string) error {
	directory := network.Directory
	faucet, err := client.LoadKey(directory.GetFaucetKeyPath(), nil)
	if err != nil {
		return err
	}
	recipient := client.GenerateKey().Address()
	directoryFlag := ""
	if string(directory) != GetDefaultDirectory() {
		directoryFlag = " --dir " + quoteForShell(string(directory))
	}
	output.Printf("\nRPC             %s\nDashboard       %[1]s/dashboard\nFunded account  %v\n", rpcURL, faucet.Address())
	output.Printf(
		"\nTry, in another terminal:\n  haltsafe tx transfer %v 100 --key-file %s --rpc %s\n  haltsafe query account "+
			"%[1]v --rpc %[3]s",
		recipient, quoteForShell(directory.GetFaucetKeyPath()), rpcURL)
	if clusters := network.Manifest.Scenario.Operator.Signers; len(clusters) > 0 {
		output.Printf("  haltsafe signer status --home %s\n  haltsafe localnet fault power_loss site:dc-a --for 10s%s",
			quoteForShell(directory.GetAdminHome(clusters[0].Name)), directoryFlag)
	}
	output.Printf("  haltsafe localnet status%s\n\n", directoryFlag)
	return nil
}

func quoteForShell(word string) string {
	if !strings.ContainsAny(word, " \t\n\"'\\$`!*?[](){}<>|&;#~") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// printCommits prints each block, and the state of a halt every few seconds.
func printCommits(ctx context.Context, output *log.Logger, network *localnet.Network, rpcURL string) {
	rpc := rpcclient.New(rpcURL)
	defer rpc.Close()
	for height := network.GetHeight(); ctx.Err() == nil; {
		height = max(height, network.GetHeight()-maxCommitLag)
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		if block, err := rpc.GetCompactBlock(requestContext, height, true); err == nil {
			output.Printf("%s  height %d  block %.6X  %d transactions", block.Time.Local().Format(time.TimeOnly), height,
				block.Hash, len(block.TransactionHashes)/32)
			height++
		} else if status, err := rpc.GetStatus(requestContext); err == nil && status.Liveness.Halted {
			liveness := status.Liveness
			output.Printf("%s  halted at height %d: power %d of %d is reachable, and a commit needs %d",
				time.Now().Format(time.TimeOnly), liveness.Height, liveness.ReachablePower, liveness.TotalPower,
				liveness.QuorumPower)
			time.Sleep(retryDelay)
		} else {
			time.Sleep(retryDelay)
		}
		cancel()
	}
}
