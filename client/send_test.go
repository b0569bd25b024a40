package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func TestBroadcastOfPrunedTransactionIsNotPending(t *testing.T) {
	broadcastWithReply := func(errorText string) error {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":0,"error":{"code":-32603,"data":%q}}`, errorText)
		}))
		defer server.Close()
		_, err := client.New(server.URL).Broadcast(t.Context(), []byte("transaction"))
		return err
	}
	require.NoError(t, broadcastWithReply(rpcclient.DuplicateText))
	err := broadcastWithReply(rpcclient.DuplicateText + ": transaction was committed")
	require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
	require.ErrorContains(t, err, "transaction was committed")
}
