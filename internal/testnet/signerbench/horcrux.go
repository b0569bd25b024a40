package signerbench

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/interchange"
)

var horcruxLeaderPattern = regexp.MustCompile(`Current leader: (\d)`)

// startHorcrux starts three cosigners with a threshold of two. Horcrux has one key per chain ID, so
// each key gets its own. The first nodes are attached to the first cosigner, which is made the leader.
func (d *deployment) startHorcrux(ctx context.Context, setup Setup) error {
	d.isActivePassive = true
	runHorcrux := func(arguments ...string) ([]byte, error) {
		output, err := exec.CommandContext(ctx, d.options.HorcruxPath, arguments...).CombinedOutput()
		if err != nil {
			return nil, fmt.Errorf("horcrux %v: %w: %s", arguments[:2], err, output)
		}
		return output, nil
	}
	getHome := func(index int) string { return filepath.Join(d.directory, fmt.Sprint("cosigner_", index+1)) }
	shardArguments := []string{"--shards", "3", "--out", d.directory, "--home", getHome(0)}
	commands := [][]string{append([]string{"create-ecies-shards"}, shardArguments...)}
	configs := make([][]string, replicaCount)
	for index := range setup.KeyCount {
		validator, keyPath := validator{chainID: fmt.Sprint(chainID, "-", index)},
			filepath.Join(d.directory, fmt.Sprint("key-", index))
		_, privateKey, err := ed25519.GenerateKey(nil)
		if err == nil {
			err = interchange.WriteKey(interchange.FormatCometBFT, keyPath, privateKey)
		}
		if err != nil {
			return err
		}
		commands = append(commands,
			append([]string{"create-ed25519-shards", "--chain-id", validator.chainID, "--key-file", keyPath,
				"--threshold", "2"}, shardArguments...))
		for site := range setup.NodeCount {
			listener, err := d.listenAsStockNode(validator.chainID)
			if err != nil {
				return err
			}
			validator.nodes = append(validator.nodes, listener)
			configs[site] = append(configs[site], "--node", "tcp://"+listener.address)
		}
		d.validators = append(d.validators, validator)
	}
	addresses, err := d.createCosignerLinks(setup.RoundTrip)
	if err != nil {
		return err
	}
	for index, config := range configs {
		for _, address := range addresses[index] {
			config = append(config, "--cosigner", "tcp://"+address)
		}
		commands = append(commands,
			append([]string{"config", "init", "--home", getHome(index), "--threshold", "2"}, config...))
	}
	for _, arguments := range commands {
		if _, err := runHorcrux(arguments...); err != nil {
			return err
		}
	}
	for index := range replicaCount {
		if err := d.startProcess(d.options.HorcruxPath, "start", "--home", getHome(index)); err != nil {
			return err
		}
	}
	for ; ; time.Sleep(500 * time.Millisecond) {
		output, err := runHorcrux("leader", "--home", getHome(0))
		if match := horcruxLeaderPattern.FindSubmatch(output); match != nil && string(match[1]) == "1" {
			return d.readStockKeys(ctx)
		} else if ctx.Err() != nil {
			return fmt.Errorf("cosigner 1 has not become the leader: %s %w", output, err)
		}
		_, _ = runHorcrux("elect", "1", "--home", getHome(0)) // The next poll shows the outcome.
	}
}

// createCosignerLinks returns the address of each cosigner as each one sees it: through a proxy that adds
// the round trip.
func (d *deployment) createCosignerLinks(
	roundTrip time.Duration,
) (addresses [replicaCount][replicaCount]string, err error) {
	sites, networks, err := d.createSites(roundTrip)
	if err != nil {
		return addresses, err
	}
	direct := platform.NewProduction().Network
	for target := range replicaCount {
		own, err := findFreeAddress("127.0.0.1")
		if err != nil {
			return addresses, err
		}
		proxied := own
		if roundTrip > 0 {
			// The emulation delays only traffic between its own endpoints, so the proxy has two hops.
			proxied, err = d.startProxy(networks[1], sites.Addresses[replicaCount+1].String(), direct, own)
			if err == nil {
				proxied, err = d.startProxy(direct, "127.0.0.1", networks[0], proxied)
			}
		}
		if err != nil {
			return addresses, err
		}
		for viewer := range replicaCount {
			addresses[viewer][target] = proxied
		}
		addresses[target][target] = own
	}
	return addresses, nil
}

// startProxy forwards the connections to a free port of host to target, and returns that port's address.
func (d *deployment) startProxy(
	incoming platform.Network, host string, outgoing platform.Network, target string,
) (string, error) {
	address, err := findFreeAddress(host)
	if err != nil {
		return "", err
	}
	listener, err := incoming.Listen(address)
	if err != nil {
		return "", err
	}
	d.addCleanup(func() { _ = listener.Close() })
	forward := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				upstream, err := outgoing.Dial(context.Background(), target)
				if err != nil {
					_ = client.Close()
					return
				}
				go forward(upstream, client)
				forward(client, upstream)
			}()
		}
	}()
	return address, nil
}
