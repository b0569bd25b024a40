// Package server runs one signer replica: a replication.Replica over its log, its key store and
// its connections.
//
// The goroutine that receives an input applies it to the Replica under one mutex. Nothing that can
// block happens under that mutex: sends only queue, the log has its own goroutine, and signatures
// are computed afterwards. So a stalled disk or a frozen peer delays only what depends on it.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
	"github.com/haltsafe/haltsafe/internal/version"
)

// Options override the replica's configuration file.
type Options struct {
	Listen        string
	MetricsListen string
	// ReadSecret unlocks the key store. A witness never calls it.
	ReadSecret home.SecretReader
}

type server struct {
	platform.Environment
	home        *home.Home
	index       int
	process     uint64
	started     time.Time
	restoreSign string
	metrics     *metrics
	log         *logWriter
	privval     *privval.Frontend
	precompute  chan *replication.SignatureTask
	// workers complete and send replies. They return no error.
	workers       errgroup.Group
	idleCollector *idleCollector

	// registryMutex serializes changes of the key set. It is taken before mutex.
	registryMutex sync.Mutex
	keys          atomic.Pointer[map[protocol.KeyID]loadedKey]

	mutex          sync.Mutex
	unflushedCount int
	replica        *replication.Replica
	connections    map[*transport.Connection]struct{}
	nodes          map[replication.ConnectionID]*nodeLink
	peers          [protocol.MaxReplicas][]peerLink
	commands       map[uint64]chan<- error
	// lastID numbers node connections and commands.
	lastID   uint64
	timer    *time.Timer
	deadline time.Duration
	stopped  bool
}

// Run serves the replica in homePath until ctx ends, and then returns nil. It returns an error if a
// write to the log fails: the process must then exit, because the log's content is unknown.
func Run(ctx context.Context, homePath string, environment platform.Environment, options Options) error {
	replicaHome, err := home.Open(homePath, options.ReadSecret)
	if err != nil {
		return err
	}
	if subject := replicaHome.GetCredential().Subject; subject.Role != pki.RoleReplica {
		return fmt.Errorf("%s is the home of %v, expected that of a replica", homePath, subject)
	}
	log, recovery, err := openLog(ctx, environment, replicaHome)
	if err != nil {
		return err
	}
	defer log.Close()
	server := &server{
		Environment: environment,
		home:        replicaHome,
		process:     rand.Uint64() | 1,
		started:     time.Now(),
		connections: map[*transport.Connection]struct{}{},
		precompute:  make(chan *replication.SignatureTask, maxPrecomputeCount),
		nodes:       map[replication.ConnectionID]*nodeLink{},
		commands:    map[uint64]chan<- error{},
	}
	server.metrics, server.log = newMetrics(server), newLogWriter(server, log)
	server.idleCollector = newIdleCollector(collectGarbageIfDue)
	defer server.idleCollector.timer.Stop()
	server.workers.SetLimit(getWorkerLimit())
	if options, err = server.resolveOptions(options); err != nil {
		return err
	}
	// Listening before the key store is unlocked makes callers wait for this replica instead of skipping it.
	listener, err := environment.Network.Listen(options.Listen)
	if err != nil {
		return fmt.Errorf("%w; pass --listen if this machine is reached through another address", err)
	}
	defer listener.Close()
	if err := server.createReplica(recovery, options.Listen); err != nil {
		return err
	}
	return server.serve(ctx, listener, options)
}

func (s *server) resolveOptions(options Options) (Options, error) {
	config, configErr := s.home.ReadConfig()
	// An administrator may have written to this home until the log was locked.
	if err := errors.Join(configErr, s.home.ReloadRegistry()); err != nil {
		return options, err
	}
	cluster, name := s.home.GetRegistry().Cluster, s.home.GetCredential().Subject.Name
	index, err := cluster.FindMember(name)
	if err != nil {
		return options, err
	}
	s.index, s.Logger = index, s.Logger.With("cluster", cluster.Name, "replica", name)
	options.Listen = cmp.Or(options.Listen, config.Listen, cluster.Members[index].Address)
	options.MetricsListen = cmp.Or(options.MetricsListen, config.MetricsListen)
	return options, nil
}

func (s *server) createReplica(recovery wal.Recovery, listen string) error {
	replicaKey, keyErr := s.home.ReadReplicaKey()
	identity, identityErr := computeIdentity(s.home.Join(home.DataDirectory), listen, s.Logger)
	if err := errors.Join(keyErr, identityErr); err != nil {
		return err
	}
	if s.home.HoldsKeys() {
		if _, err := s.home.GetKeyStore(); err != nil {
			return err
		}
		s.home.PreloadPrivateKeys(s.home.GetRegistry().ListKeys())
	}
	cluster := s.home.GetRegistry().Cluster
	config := replication.Config{
		ClusterID: cluster.ID, Index: s.index, Count: len(cluster.Members), Identity: identity, Random: s.process,
		ReplicaKey: chain.PublicKey(replicaKey[len(chain.PublicKey{}):]), SignAsReplica: newSigner(replicaKey),
	}
	for index, member := range cluster.Members {
		config.Witnesses[index] = member.Witness
	}
	if recovery.Sign != wal.SignNone {
		s.restoreSign = recovery.Detail
		s.Logger.Warn(
			"the log may have been restored, so its keys stay fenced until a proof completes",
			"sign",
			recovery.Sign,
			"detail",
			recovery.Detail,
		)
	}
	var err error
	if s.replica, err = replication.NewReplica(config, recovery.Records, string(recovery.Sign)); err != nil {
		return err
	}
	s.privval = privval.New(privval.Config{
		Replica: cluster.Members[s.index].Name, Backend: stockBackend{s}, Network: s.Network, Now: s.Now, Logger: s.Logger,
	})
	s.keys.Store(&map[protocol.KeyID]loadedKey{})
	s.timer = time.AfterFunc(time.Hour, s.handleTimer)
	return s.applyRegistry()
}

func (s *server) serve(ctx context.Context, listener net.Listener, options Options) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return s.log.run(groupContext) })
	group.Go(func() error { return s.acceptConnections(groupContext, listener) })
	group.Go(func() error { return s.privval.Run(groupContext) })
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		group.Go(func() error { s.precomputeSignatures(groupContext); return nil })
	}
	for index := range s.home.GetRegistry().Cluster.Members {
		if index != s.index {
			group.Go(func() error { s.dialPeer(groupContext, index); return nil })
		}
	}
	if options.MetricsListen != "" {
		group.Go(func() error { return s.serveHTTP(groupContext, options.MetricsListen) })
	}
	s.Logger.Info("signer started", "listen", options.Listen, "witness", !s.home.HoldsKeys(),
		"key_count", len(*s.keys.Load()), "version", version.Get())
	err := group.Wait()
	s.mutex.Lock()
	s.stopped = true
	s.timer.Stop()
	s.mutex.Unlock()
	return err
}
