package execution

import (
	"bufio"
	"net"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// serveChecks answers nothing before it has read checkCount checks. The client's timer adds flushes at any position.
// With isInterrupted, it closes the connection after its first answer.
func serveChecks(listener net.Listener, checkCount int, isInterrupted bool) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer func() { _ = connection.Close() }()
	var responses []*abci.Response
	for reader, request := bufio.NewReader(connection), new(abci.Request); abci.ReadMessage(reader, request) == nil; {
		response := abci.ToResponseFlush()
		if check := request.GetCheckTx(); check != nil {
			response, checkCount = abci.ToResponseCheckTx(&abci.ResponseCheckTx{Data: check.Tx}), checkCount-1
		}
		for responses = append(responses, response); checkCount == 0 && len(responses) > 0; responses = responses[1:] {
			if abci.WriteMessage(responses[0], connection) != nil || isInterrupted {
				return
			}
		}
	}
}

func TestCheckTxBatchTakesOneRoundTripAndFailsAsAWhole(t *testing.T) {
	requests := []*abci.RequestCheckTx{{Tx: []byte("a")}, {Tx: []byte("b")}, {Tx: []byte("c")}}
	for _, isInterrupted := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go serveChecks(listener, len(requests), isInterrupted)
		application := new(RemoteApplication)
		application.mempool, err = openConnection("tcp://" + listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = application.Close() })
		responses, err := application.CheckTxBatch(t.Context(), requests)
		if isInterrupted {
			require.Error(t, err)
			continue
		}
		require.NoError(t, err)
		require.Len(t, responses, len(requests))
		for index, response := range responses {
			require.Equal(t, requests[index].Tx, response.Data)
		}
	}
}
