// Package node runs one Haltsafe node. It wires storage, execution, networking, the signer client
// and RPC together, and runs the effects of the pure consensus machine.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/catchup"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/mempool"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/rpc"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/store"
)

// poolTopic carries custody claims and evidence to the next proposers.
const poolTopic gossip.Topic = 1

type application interface {
	abci.Application
	io.Closer
}

type node struct {
	home   string
	config Config
	env    platform.Environment
	hooks  Hooks
	// tasks ends the node when any of its goroutines fails.
	tasks *errgroup.Group
	ctx   context.Context

	// genesis has no AppState.
	genesis     *chain.Genesis
	store       *store.Store
	application application
	executor    *execution.Executor
	host        *p2p.Host
	gossip      *gossip.Gossip
	mempool     *mempool.Mempool
	syncer      *catchup.Syncer
	rpc         *rpc.Server
	metrics     *metrics
	// signer and publicKey are nil, and address is zero, on a node without a key.
	signer    *client.Client
	publicKey *chain.PublicKey
	address   chain.Address

	startTime time.Time
	freshness freshness
	// commitTime is the uptime at the last commit.
	commitTime atomic.Int64

	// mutex guards the fields below. Events run the machine on the goroutine that delivers them,
	// which saves a thread wake-up per event. Nothing blocks while holding it.
	mutex   sync.Mutex
	stopped bool
	machine *consensus.Machine
	queue   []consensus.Event
	timer   *time.Timer
	height  heightState
	signing signingState

	progressTimer               *time.Timer
	isCatchingUp, hasLoggedHalt bool
}

// Run runs the node of home until ctx ends, which gives nil, or until a fatal error.
func Run(ctx context.Context, home string, env platform.Environment) error {
	return RunWithHooks(ctx, home, env, Hooks{})
}

// RunWithHooks is Run for a node of a test network.
func RunWithHooks(ctx context.Context, home string, env platform.Environment, hooks Hooks) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	node := &node{home: home, env: env, hooks: hooks}
	node.tasks, node.ctx = errgroup.WithContext(ctx)
	if node.config, err = LoadConfig(home); err != nil {
		return err
	}
	if node.store, err = store.Open(env.FS, filepath.Join(home, "data", "blocks")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.store.Close()) }()
	if node.application, err = node.openApplication(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.application.Close()) }()

	if err = node.start(); err != nil {
		cancel()
	}
	<-node.ctx.Done()
	node.mutex.Lock()
	node.stopped = true
	node.mutex.Unlock()
	if taskErr := node.tasks.Wait(); !errors.Is(taskErr, context.Canceled) {
		err = errors.Join(err, taskErr)
	}
	return err
}

func (node *node) openApplication() (application, error) {
	if node.config.ProxyApp != "" {
		return execution.DialApplication(node.ctx, node.config.ProxyApp, node.env.Logger)
	}
	return app.Open(app.Options{
		FS: node.env.FS, Directory: filepath.Join(node.home, "data", "app"),
		CheckpointInterval: node.config.Storage.CheckpointInterval, Logger: node.env.Logger,
	})
}

// start builds every component before it starts any, because their callbacks refer to one another.
func (node *node) start() (err error) {
	summary, readGenesis, err := loadGenesisSummary(node.home)
	if err != nil {
		return err
	}
	node.genesis = &summary.Genesis
	node.executor, err = execution.Open(node.ctx, execution.Config{
		GenesisHash: summary.Hash, ReadGenesis: readGenesis, Store: node.store, Application: node.application, Logger: node.env.Logger,
		RetainBlocks: node.config.Storage.RetainBlocks, OnCommit: node.handleCommit,
	})
	if err != nil {
		return err
	}
	if err := node.openSigner(); err != nil {
		return err
	}
	if err := node.openNetwork(); err != nil {
		return err
	}
	pool := execution.NewPoolGossip(node.executor, func(to chain.Address, payload []byte) { node.gossip.SendToValidator(poolTopic, to, payload) })
	node.gossip.RegisterTopic(poolTopic, pool.HandleMessage)
	node.metrics = newMetrics(node)
	node.rpc = rpc.NewServer(node.config.RPC.Config, node.newRPCBackend())
	listener, err := node.env.Network.Listen(node.config.RPC.Listen)
	if err != nil {
		return fmt.Errorf("listen on rpc.listen %s: %w", node.config.RPC.Listen, err)
	}

	if node.hooks.OnStart != nil {
		node.hooks.OnStart(node.gossip)
	}
	node.startConsensus()
	services := []func(context.Context) error{
		node.host.Run, node.gossip.Run, node.mempool.Run, node.syncer.Run, pool.Run,
		func(ctx context.Context) error { return node.rpc.Serve(ctx, listener) },
	}
	if node.signer != nil {
		services = append(services, node.signer.Run)
	}
	for _, run := range services {
		node.tasks.Go(func() error { return run(node.ctx) })
	}
	node.env.Logger.Info("node started", "chain_id", node.genesis.ChainID, "height", node.executor.State().Height,
		"peer_address", p2p.FormatAddress(node.host.ID(), node.host.ListenAddress()), "rpc", listener.Addr().String(), "has_key", node.signer != nil)
	return nil
}

func (node *node) openNetwork() error {
	key, err := p2p.LoadKey(KeyPath(node.home))
	if err != nil {
		return err
	}
	trustedHash, err := node.config.Catchup.parseTrustedHash()
	if err != nil {
		return err
	}
	state := node.executor.State()
	var endorsement *chain.Endorsement
	if node.signer != nil {
		endorsement = node.signer.EndorseNode(chain.PublicKey(key.ID()))
	}
	node.host, err = p2p.New(p2p.Options{
		Config: node.config.P2P, Key: key, ChainID: state.ChainID, GenesisHash: state.GenesisHash, Validator: node.address,
		Moniker: node.config.Moniker, Endorsement: endorsement, Validators: state.Validators, Environment: node.env,
	})
	if err != nil {
		return err
	}
	node.gossip = gossip.New(node.host, gossip.Options{ChainID: state.ChainID, Validator: node.address, Handler: gossipHandler{node}, Logger: node.env.Logger})
	node.mempool = mempool.New(node.host, mempool.Options{
		Config: node.config.Mempool, Application: node.application, Validator: node.address, GetUpcomingProposers: node.gossip.GetUpcomingProposers, Logger: node.env.Logger,
	})
	catchupConfig := catchup.Config{
		Host: node.host, Executor: node.executor, Store: node.store, Application: node.application, Logger: node.env.Logger,
		Now: node.env.Now, TrustedHeight: node.config.Catchup.TrustedHeight, TrustedHash: trustedHash, Standby: node.config.Standby,
	}
	// An archive needs every block, and an external application's snapshot may be larger than the backlog.
	if node.config.ProxyApp == "" && node.config.Storage.RetainBlocks != 0 {
		catchupConfig.MaxBacklogBytes = catchup.DefaultMaxBacklogBytes
	}
	node.syncer = catchup.New(catchupConfig)
	return nil
}

// getUptime returns the monotonic time of the consensus machine.
func (node *node) getUptime() time.Duration { return time.Since(node.startTime) }
