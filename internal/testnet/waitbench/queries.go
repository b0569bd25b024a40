package waitbench

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

// timeQueries times one whole HTTP request per method. Each is about a block of its own, so that no query fills the
// cache for another.
func (b nodeBench) timeQueries(ctx context.Context, queried, reference *localnet.Member) error {
	client := rpcclient.New(reference.GetURL())
	defer client.Close()
	// This also opens the connection.
	if err := checkResponse(ctx, queried.GetURL()+"/health", `"result"`); err != nil {
		return err
	}
	height := min(queried.Conditions.Height.Load(), reference.Conditions.Height.Load())
	for _, query := range []struct{ method, parameters, expected string }{
		{"status", "", b.network.Manifest.ChainID},
		{"block", "height={height}", "{block}"},
		{"block_results", "height={height}", `"height":"{height}"`},
		{"commit", "height={height}", "{block}"},
		{"validators", "height={height}&per_page=100", `"block_height":"{height}"`},
		{"tx", "hash=0x{tx}", `"height":"{height}"`},
		{"tx_search", "query=tx.height%3D{height}&prove=true", "{tx}"},
	} {
		block, err := findBlockWithTransaction(ctx, client, height-1)
		if err != nil {
			return err
		}
		height = block.Height
		values := strings.NewReplacer("{height}", fmt.Sprint(height), "{block}", fmt.Sprintf("%X", block.Hash), "{tx}",
			fmt.Sprintf("%X", block.TransactionHashes[:sha256.Size]))
		if err := b.timeStep("RPC "+query.method, func() error {
			return checkResponse(ctx, queried.GetURL()+"/"+query.method+"?"+values.Replace(query.parameters),
				values.Replace(query.expected))
		}); err != nil {
			return err
		}
	}
	return nil
}

// findBlockWithTransaction searches downward from height.
func findBlockWithTransaction(
	ctx context.Context, client *rpcclient.Client, height int64,
) (*rpcclient.CompactBlock, error) {
	for candidate := height; candidate > 0; candidate-- {
		if block, err := client.GetCompactBlock(ctx, candidate, false); err != nil || len(block.TransactionHashes) > 0 {
			return block, err
		}
	}
	return nil, fmt.Errorf("no block up to height %d has a transaction", height)
}

// checkResponse gets url, and fails unless the body contains expected.
func checkResponse(ctx context.Context, url, expected string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != http.StatusOK || !bytes.Contains(body, []byte(expected))) {
		return fmt.Errorf("%s returned status %d and %.300q, expected %q in it", url, response.StatusCode, body, expected)
	}
	return err
}
