package control

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"sync"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

const (
	// NodeHeader is the response header that names the node which answered.
	NodeHeader = "Haltsafe-Node"
	// maxForwardedBytes is above any request that a node accepts.
	maxForwardedBytes = 16 << 20
	maxForwardCount   = 3
)

// forwarder sends each request to one running node, so that the RPC address survives faults.
type forwarder struct {
	// rankNodes returns the running nodes, best first.
	rankNodes func() []*layout.Process
	announce  func(text string)
	transport http.Transport

	mutex sync.Mutex
	// current is the node that answered last.
	current *layout.Process
}

func newProxy(rankNodes func() []*layout.Process, announce func(text string)) http.Handler {
	return http.MaxBytesHandler(&httputil.ReverseProxy{
		Transport: &forwarder{rankNodes: rankNodes, announce: announce, transport: http.Transport{MaxIdleConnsPerHost: 64}},
		Rewrite:   func(request *httputil.ProxyRequest) { request.Out.URL.Scheme = "http" },
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, err error) {
			http.Error(response, "no node of the localnet answered: "+err.Error(), http.StatusBadGateway)
		},
	}, maxForwardedBytes)
}

// RoundTrip buffers both bodies. That lets it try another node, and a client gets a whole reply or none.
func (f *forwarder) RoundTrip(request *http.Request) (response *http.Response, err error) {
	var body []byte
	if request.Body != nil {
		if body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	nodes, err := f.rankNodes(), errors.New("none is running")
	for _, node := range nodes[:min(len(nodes), maxForwardCount)] {
		if response, err = f.forwardRequest(request, body, node); err == nil {
			f.setCurrentNode(node)
			response.Header.Set(NodeHeader, node.Name)
			return response, nil
		}
	}
	return nil, err
}

func (f *forwarder) forwardRequest(request *http.Request, body []byte, node *layout.Process) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Host = node.HTTPAddress
	if request.Body != nil {
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	response, err := f.transport.RoundTrip(request)
	if err != nil || response.StatusCode == http.StatusSwitchingProtocols {
		return response, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(reply))
	return response, err
}

func (f *forwarder) setCurrentNode(node *layout.Process) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if node == f.current {
		return
	}
	f.current = node
	owner := "an outsider"
	if node.IsOperatorNode() {
		owner = "the operator"
	}
	f.announce(fmt.Sprintf("RPC and dashboard are served by %s, a node of %s", node.Name, owner))
}
