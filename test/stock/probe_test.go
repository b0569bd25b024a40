//go:build integration

package stock

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

// probe is CometBFT's privval client. It stands for a node that is restored, isolated or a second copy.
type probe struct {
	*privval.SignerClient
	network  *network
	address  string
	endpoint *privval.SignerListenerEndpoint
}

func (n *network) startProbe() *probe { return n.startProbeAt(n.GetHost(0) + ":0") }

func (n *network) startProbeAt(address string) *probe {
	// The child process of another test holds a closed listener of this one until its exec.
	var listener net.Listener
	shell.WaitUntil(n.t, "the probe listens on "+address, func() bool {
		var err error
		listener, err = net.Listen("tcp", address)
		return err == nil
	})
	endpoint := privval.NewSignerListenerEndpoint(
		cmtlog.NewNopLogger(),
		privval.NewTCPListener(listener, ed25519.GenPrivKey()),
	)
	client, err := privval.NewSignerClient(endpoint, chainID)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = endpoint.Stop() })
	return &probe{client, n, "tcp://" + listener.Addr().String(), endpoint}
}

// restartListener is what the signer sees of a node's restart.
func (p *probe) restartListener() {
	require.NoError(p.network.t, p.endpoint.Stop())
	*p = *p.network.startProbeAt(strings.TrimPrefix(p.address, "tcp://"))
	p.waitForSigner()
}

func (p *probe) waitForSigner() {
	shell.WaitUntil(p.network.t, "a replica serves the probe", func() bool {
		_, err := p.GetPubKey()
		return err == nil
	})
}

// requireNoNilPrevote asks for a vote that conflicts with the key's real one. It reports whether the signer refused
// it, rather than leaving it unanswered.
func (p *probe) requireNoNilPrevote(height int64) (isRefused bool) {
	err := p.SignVote(chainID, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, Timestamp: time.Now()})
	require.Error(p.network.t, err, "a second prevote was signed at height %d", height)
	return errors.As(err, new(*privval.RemoteSignerError))
}

// requireFencedOnLiveChain watches for twice the blocks that a claim takes.
func (p *probe) requireFencedOnLiveChain() {
	p.waitForSigner()
	lastHeight := p.network.getHeight() + 2*claimBlockCount
	shell.WaitWithTimeout(p.network.t, "the copy has refused every vote", claimTimeout, func() bool {
		height := p.network.getHeight()
		return p.requireNoNilPrevote(height+1) && height >= lastHeight
	})
}

// startStaleRPC returns the URL of a proxy that shows the node as one that has no block above height.
func (n *network) startStaleRPC(source *node, height int64) string {
	heightPattern := regexp.MustCompile(`"latest_block_height": ?"\d+"`)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response, err := http.Post(source.getRPCURL(), "application/json", request.Body)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		var body bytes.Buffer
		_, _ = io.Copy(&body, response.Body)
		_, _ = writer.Write(heightPattern.ReplaceAll(body.Bytes(), fmt.Appendf(nil, `"latest_block_height":"%d"`, height)))
	}))
	n.t.Cleanup(server.Close)
	return server.URL
}
