package chainwatch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/jsonrpc/client"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	rpcTimeout = 5 * time.Second
	// maxResponseSize holds a genesis chunk, which is 16 MiB in base64.
	maxResponseSize    = 32 << 20
	validatorsPageSize = 100
	// maxIdleConnectionCount lets the concurrent requests of an ordinary poll reuse their connections.
	maxIdleConnectionCount = 6
)

// ParseAddress accepts an RPC address as a URL, as a node's rpc.laddr, or as HOST:PORT.
func ParseAddress(address string) (*url.URL, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	parsed, err := url.Parse(strings.TrimSuffix(address, "/"))
	if err == nil && parsed.Scheme == "tcp" {
		parsed.Scheme = "http"
	}
	if err == nil && (slices.Contains([]string{"http", "https"}, parsed.Scheme) && parsed.Hostname() != "" ||
		parsed.Scheme == "unix" && parsed.Host == "" && parsed.Path != "") {
		return parsed, nil
	}
	return nil, fmt.Errorf("RPC address is %q, expected http://HOST:PORT, https://HOST or unix:///PATH", address)
}

// client reads one CometBFT JSON-RPC server. It has result types of its own, because CometBFT's cannot decode a
// public key of a type that its version lacks.
type client struct {
	caller  *rpcclient.Client
	chainID string
	// host is empty for a Unix socket.
	host             string
	closeConnections func()
}

type limitedTransport struct{ http.RoundTripper }

func (t limitedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseSize)
	}
	return response, err
}

func newClient(address *url.URL, chainID string) (*client, error) {
	httpClient, err := rpcclient.DefaultHTTPClient(address.String())
	if err != nil {
		return nil, err
	}
	httpClient.Timeout = rpcTimeout
	httpClient.Transport.(*http.Transport).MaxIdleConnsPerHost = maxIdleConnectionCount
	closeConnections := (&http.Client{Transport: httpClient.Transport}).CloseIdleConnections
	httpClient.Transport = limitedTransport{httpClient.Transport}
	caller, err := rpcclient.NewWithHTTPClient(address.String(), httpClient)
	return &client{caller, chainID, address.Hostname(), closeConnections}, err
}

func (c *client) call(ctx context.Context, method string, parameters map[string]any, result any) error {
	if _, err := c.caller.Call(ctx, method, parameters, result); err != nil {
		return fmt.Errorf("%s: %w", method, err)
	}
	return nil
}

type syncInfo struct {
	LatestHeight   int64 `json:"latest_block_height"`
	EarliestHeight int64 `json:"earliest_block_height"`
	IsCatchingUp   bool  `json:"catching_up"`
}

func (c *client) getStatus(ctx context.Context) (syncInfo, error) {
	var result struct {
		Node struct {
			Network string `json:"network"`
		} `json:"node_info"`
		Sync syncInfo `json:"sync_info"`
	}
	err := c.call(ctx, "status", nil, &result)
	if err == nil && result.Node.Network != c.chainID {
		err = fmt.Errorf("it serves chain %.80q, expected %q", result.Node.Network, c.chainID)
	}
	return result.Sync, err
}

// FetchPeerAddress returns the host of rpcAddress with the port on which its node accepts peers. The node's own listen
// address may be a wildcard or a public one.
func FetchPeerAddress(ctx context.Context, rpcAddress string) (string, error) {
	if rpcAddress == "" {
		return "", errors.New("the node is attached without --rpc")
	}
	asked, err := newEndpoint(Source{Address: rpcAddress}, "")
	if err != nil {
		return "", err
	}
	c := asked.rpc
	defer c.closeConnections()
	var result struct {
		Node struct {
			ListenAddress string `json:"listen_addr"`
		} `json:"node_info"`
	}
	if err := c.call(ctx, "status", nil, &result); err != nil {
		return "", err
	}
	_, port, err := net.SplitHostPort(strings.TrimPrefix(result.Node.ListenAddress, "tcp://"))
	return net.JoinHostPort(c.host, port), err
}

// getSignedHeader returns a well-formed header with a commit for it. The commit is canonical below the latest height.
func (c *client) getSignedHeader(ctx context.Context, height int64) (*cmttypes.SignedHeader, error) {
	var result struct {
		Signed cmttypes.SignedHeader `json:"signed_header"`
	}
	if err := c.call(ctx, "commit", map[string]any{"height": height}, &result); err != nil {
		return nil, err
	}
	// Not ValidateBasic, which limits signatures to the sizes of the key types that it knows.
	header, commit := result.Signed.Header, result.Signed.Commit
	if header == nil || commit == nil || header.ChainID != c.chainID || header.Height != height ||
		commit.Height != height || !commit.BlockID.IsComplete() || !bytes.Equal(commit.BlockID.Hash, header.Hash()) {
		return nil, fmt.Errorf("commit %d does not belong to a header of that height and chain", height)
	}
	return &result.Signed, nil
}

func (c *client) getValidators(ctx context.Context, height int64) (validatorSet, error) {
	var validators validatorSet
	for page := 1; page <= cmttypes.MaxVotesCount/validatorsPageSize; page++ {
		var result struct {
			Validators validatorSet `json:"validators"`
			Total      int          `json:"total"`
		}
		parameters := map[string]any{"height": height, "page": page, "per_page": validatorsPageSize}
		if err := c.call(ctx, "validators", parameters, &result); err != nil {
			return nil, err
		}
		validators = append(validators, result.Validators...)
		if len(result.Validators) == 0 || len(validators) >= result.Total {
			break
		}
	}
	return validators, validators.validate()
}

// genesis is the part of a genesis document before the application's state.
type genesis struct {
	initialHeight int64
	validators    validatorSet
}

// getGenesis reads only the first chunk of the document, which may have gigabytes.
func (c *client) getGenesis(ctx context.Context) (*genesis, error) {
	var chunk struct {
		Data []byte `json:"data"`
	}
	if err := c.call(ctx, "genesis_chunked", map[string]any{"chunk": 0}, &chunk); err != nil {
		return nil, err
	}
	var listed []struct {
		Key   typedKey `json:"pub_key"`
		Power int64    `json:"power,string"`
	}
	var initialHeight json.Number
	targets := map[json.Token]any{"initial_height": &initialHeight, "validators": &listed}
	decoder := json.NewDecoder(bytes.NewReader(chunk.Data))
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		var name json.Token
		if name, err = decoder.Token(); err != nil || name == "app_state" {
			break
		}
		target, isNeeded := targets[name]
		if !isNeeded {
			target = new(json.RawMessage)
		}
		err = decoder.Decode(target)
	}
	height, heightErr := initialHeight.Int64()
	if err := errors.Join(err, heightErr); err != nil {
		return nil, fmt.Errorf("decode the genesis document: %w", err)
	}
	result := &genesis{initialHeight: max(height, 1)}
	for _, member := range listed {
		result.validators = append(result.validators, validator(member))
	}
	return result, result.validators.validate()
}
