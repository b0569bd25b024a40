// Package client builds, signs and sends transactions to a Haltsafe network,
// and queries its built-in application. For blocks, commits and subscriptions,
// use CometBFT's RPC client: the node speaks its protocol.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

// DefaultURL is the RPC address of a local node.
const DefaultURL = "http://127.0.0.1:26657"

type (
	// Address identifies an account or a validator.
	Address = transaction.Address
	// Account is a balance and the next nonce.
	Account = app.AccountView
	// Validator is a validator's stake, power and status.
	Validator = app.ValidatorView
	// Delegations lists an account's bonded and unbonding stake.
	Delegations = app.DelegationsView
	// Supply accounts for every token.
	Supply = app.SupplyView
	// Params are the chain's economic parameters.
	Params = app.Params
)

// ParseAddress decodes 40 hexadecimal digits.
func ParseAddress(text string) (Address, error) { return transaction.ParseAddress(text) }

// Client calls one node. It is safe for concurrent use.
type Client struct {
	rpc *rpchttp.HTTP
	// urlErr is returned by every call if the URL is invalid.
	urlErr error
}

// New returns a client for the node at url, which may be a bare host:port. It does not connect.
func New(url string) *Client {
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	rpc, err := rpchttp.New(url, "/websocket")
	if err != nil {
		err = fmt.Errorf("RPC address %q: %w", url, err)
	}
	return &Client{rpc: rpc, urlErr: err}
}

// GetChainID returns the ID of the node's chain.
func (client *Client) GetChainID(ctx context.Context) (string, error) {
	if client.urlErr != nil {
		return "", client.urlErr
	}
	status, err := client.rpc.Status(ctx)
	if err != nil {
		return "", fmt.Errorf("get node status: %w", extractRPCError(err))
	}
	return status.NodeInfo.Network, nil
}

// GetAccount returns an account, with a zero balance if it does not exist.
func (client *Client) GetAccount(ctx context.Context, address Address) (Account, error) {
	return queryValue[Account](ctx, client, app.QueryAccount, address[:])
}

// GetValidator returns the validator with a consensus address.
func (client *Client) GetValidator(ctx context.Context, consensusAddress Address) (Validator, error) {
	return queryValue[Validator](ctx, client, app.QueryValidator, consensusAddress[:])
}

// GetValidators returns all validators, inactive ones included, in order of creation.
func (client *Client) GetValidators(ctx context.Context) ([]Validator, error) {
	return queryValue[[]Validator](ctx, client, app.QueryValidators, nil)
}

// GetDelegations returns an account's delegations and unbonding stake.
func (client *Client) GetDelegations(ctx context.Context, delegator Address) (Delegations, error) {
	return queryValue[Delegations](ctx, client, app.QueryDelegations, delegator[:])
}

// GetSupply returns the total supply and its parts.
func (client *Client) GetSupply(ctx context.Context) (Supply, error) {
	return queryValue[Supply](ctx, client, app.QuerySupply, nil)
}

// GetParams returns the economic parameters.
func (client *Client) GetParams(ctx context.Context) (Params, error) {
	return queryValue[Params](ctx, client, app.QueryParams, nil)
}

func queryValue[Value any](ctx context.Context, client *Client, path string, data []byte) (value Value, err error) {
	if client.urlErr != nil {
		return value, client.urlErr
	}
	result, err := client.rpc.ABCIQuery(ctx, path, data)
	if err != nil {
		return value, fmt.Errorf("query %s: %w", path, extractRPCError(err))
	}
	if result.Response.IsErr() {
		return value, fmt.Errorf("query %s: %s", path, result.Response.Log)
	}
	if err := json.Unmarshal(result.Response.Value, &value); err != nil {
		return value, fmt.Errorf("decode the value of %s: %w", path, err)
	}
	return value, nil
}

// extractRPCError returns the node's own error, if any, without the HTTP details that the library puts before it.
func extractRPCError(err error) error {
	if rpcErr, ok := errors.AsType[*rpctypes.RPCError](err); ok {
		return rpcErr
	}
	return err
}
