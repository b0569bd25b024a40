package signerbench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// stockNode is CometBFT's own remote-signer client.
type stockNode struct {
	address          string
	chainID          string
	client           *privval.SignerClient
	validatorAddress []byte
}

func (d *deployment) listenAsStockNode(chainID string) (*stockNode, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	endpoint := privval.NewSignerListenerEndpoint(cmtlog.NewNopLogger(),
		privval.NewTCPListener(listener, ed25519.GenPrivKey()))
	client, err := privval.NewSignerClient(endpoint, chainID)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	d.stockEndpoints = append(d.stockEndpoints, endpoint)
	return &stockNode{address: listener.Addr().String(), chainID: chainID, client: client}, nil
}

// stopStockNodes must end before the next measurement begins: a CometBFT endpoint that is stopped during a
// request spins on a thread until that request times out.
func (d *deployment) stopStockNodes() {
	var group sync.WaitGroup
	for _, endpoint := range d.stockEndpoints {
		group.Go(func() { _ = endpoint.Stop() })
	}
	group.Wait()
}

// readStockKeys waits until every node has a signer, and takes each public key from it.
func (d *deployment) readStockKeys(ctx context.Context) error {
	var group errgroup.Group
	for index := range d.validators {
		validator := &d.validators[index]
		group.Go(func() error {
			for _, listener := range validator.nodes {
				key, err := listener.(*stockNode).client.GetPubKey()
				for ; err != nil && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					key, err = listener.(*stockNode).client.GetPubKey()
				}
				if err != nil {
					return fmt.Errorf("read public key: %w", err)
				}
				validator.publicKey, listener.(*stockNode).validatorAddress = chain.PublicKey(key.Bytes()),
					key.Address()
			}
			return nil
		})
	}
	return group.Wait()
}

func (n *stockNode) signVote(message chain.Message) (chain.SignedMessage, error) {
	blockID := message.Block.ToComet()
	vote := &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: message.Height, BlockID: blockID.ToProto(), Timestamp: time.Now(),
		ValidatorAddress: n.validatorAddress,
	}
	if message.Step == chain.StepPrecommit {
		vote.Type = cmtproto.PrecommitType
	}
	if err := n.client.SignVote(n.chainID, vote); err != nil {
		if _, isRefusal := errors.AsType[*privval.RemoteSignerError](err); !isRefusal {
			err = errors.Join(errUnanswered, err)
		}
		return chain.SignedMessage{}, err
	}
	signed := chain.SignedMessage{Message: message}
	signed.Block.Time = vote.Timestamp.UnixNano()
	return signed, chain.CopyExact("signature", signed.Signature[:], vote.Signature)
}

// startCometSigner starts one process that serves every key with FilePV or MockPV.
func (d *deployment) startCometSigner(ctx context.Context, setup Setup) error {
	parameters := childParameters{WritesState: setup.Signer == SignerFilePV}
	for range setup.KeyCount {
		listener, err := d.listenAsStockNode(chainID)
		if err != nil {
			return err
		}
		parameters.NodeAddresses = append(parameters.NodeAddresses, listener.address)
		d.validators = append(d.validators, validator{chainID: chainID, nodes: []node{listener}})
	}
	if err := d.startChild(parameters); err != nil {
		return err
	}
	return d.readStockKeys(ctx)
}
