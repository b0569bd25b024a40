package child

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/equivocator"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// equivocatingObserver starts an equivocator beside an outsider's node when an event first asks for one.
type equivocatingObserver struct {
	platform.Observer
	directory   layout.Directory
	manifest    *layout.Manifest
	process     *layout.Process
	faults      *conditions.Process
	environment platform.Environment
	// equivocator needs no lock, because a node applies one block at a time.
	equivocator *equivocator.Equivocator
}

func (observer *equivocatingObserver) ObserveBlock(applied platform.AppliedBlock) {
	observer.Observer.ObserveBlock(applied)
	if observer.equivocator == nil && observer.isActive() {
		if err := observer.startEquivocator(applied.State); err != nil {
			panic(fmt.Sprintf("start equivocator of %s: %v", observer.process.Name, err))
		}
	}
	if observer.equivocator != nil {
		observer.equivocator.HandleBlock(applied.State, applied.Commit)
	}
}

func (observer *equivocatingObserver) isActive() bool {
	return observer.faults.EquivocationCount.Load() > 0
}

func (observer *equivocatingObserver) startEquivocator(state *chain.State) error {
	signer := observer.manifest.Filter(func(other *layout.Process) bool { return !other.IsNode() && other.Cluster == observer.process.Cluster })[0]
	signerHome, err := home.Open(observer.directory.GetHome(signer), observer.directory.ReadSecret)
	if err != nil {
		return err
	}
	privateKey, err := signerHome.GetPrivateKey(observer.manifest.Keys[observer.process.Validator-1])
	if err != nil {
		return err
	}
	config, err := node.LoadConfig(observer.directory.GetHome(observer.process))
	if err != nil {
		return err
	}
	started, err := equivocator.New(equivocator.Config{
		PrivateKey: ed25519.PrivateKey(privateKey), P2P: config.P2P, Environment: observer.environment, State: state, IsActive: observer.isActive,
	})
	if err != nil {
		return err
	}
	observer.equivocator = started
	go func() {
		observer.environment.Logger.Error("equivocator stopped", "error", started.Run(context.Background()))
	}()
	return nil
}
