package jsonrpc

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type echoParams struct {
	Count *Integer `json:"count"`
	Data  []byte   `json:"data"`
	Hex   Hex      `json:"hex"`
	Text  string   `json:"text"`
}

var testLimits = Limits{
	MaxConnections: 10, MaxRequestBytes: 1 << 20, MaxBatchRequests: 3, MaxRequestsPerSecond: 1e6,
	MaxBufferedBytes: 4 << 20, WorkerCount: 1,
}

func newTestServer(limits Limits, allowedOrigins ...string) *Server {
	return NewServer(map[string]Method{
		"echo":  NewMethod(func(_ *Call, params echoParams) (json.RawMessage, error) { return json.Marshal(params) }),
		"panic": NewMethod(func(*Call, struct{}) (any, error) { panic("test") }),
		"large": NewMethod(func(*Call, struct{}) (string, error) { return strings.Repeat("x", 3<<20), nil }),
	}, limits, allowedOrigins, slog.New(slog.DiscardHandler))
}

func sendRequest(server *Server, target, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	server.handleHTTP(recorder, httptest.NewRequest(http.MethodPost, target, strings.NewReader(body)))
	return recorder
}

func startListening(t *testing.T, server *Server) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener, http.NewServeMux())) })
	t.Cleanup(running.Wait)
	return listener.Addr().String()
}

func dialSocket(t *testing.T, address, origin string) (*websocket.Conn, error) {
	socket, response, err := websocket.DefaultDialer.Dial("ws://"+address+"/websocket", http.Header{"Origin": {origin}})
	require.NotNil(t, response, err)
	require.NoError(t, response.Body.Close())
	if err == nil {
		t.Cleanup(func() { _ = socket.Close() })
	}
	return socket, err
}

func TestEveryParameterFormGivesSameResult(t *testing.T) {
	server := newTestServer(testLimits)
	for _, request := range [][2]string{
		{"/", `{"jsonrpc":"2.0","id":-1,"method":"echo","params":{"count":"7","data":"aGk=","hex":"6869","text":"hi"}}`},
		{"/", ` {"id":-1,"method":"echo","params": [7, "aGk=", "0X6869", "hi"]}` + "\r\n"},
		{`/echo?count=7&data=0x6869&hex=0x6869&text=%22hi%22`, ""},
		{`/echo/?count=%227%22&data=%22hi%22&hex=%22hi%22&text=hi`, ""},
		{`/echo?count=7`, "data=0x6869&hex=0x6869&text=0x6869"},
	} {
		require.JSONEq(t, `{"jsonrpc":"2.0","id":-1,"result":{"count":7,"data":"aGk=","hex":"aGk=","text":"hi"}}`,
			sendRequest(server, request[0], request[1]).Body.String(), request)
	}
}

func TestBatchKeepsOrderAndSkipsNotifications(t *testing.T) {
	server := newTestServer(testLimits)
	var responses []struct {
		ID    any
		Error *Error
	}
	body := sendRequest(server, "/", `[{"id":"a","method":"echo"},{"method":"echo"},{"id":2,"method":"unknown"}]`).Body
	require.NoError(t, json.Unmarshal(body.Bytes(), &responses))
	require.Len(t, responses, 2)
	require.Equal(t, "a", responses[0].ID)
	require.Equal(t, -32601, responses[1].Error.Code)
	require.NoError(t, json.Unmarshal(sendRequest(server, "/", `[{"id":1,"method":"echo"}]`).Body.Bytes(), &responses))
	require.Len(t, responses, 1)
	require.Empty(t, sendRequest(server, "/", `{"method":"echo"}`).Body.String())
}

func TestMalformedAndOversizedRequestsAreRefused(t *testing.T) {
	server := newTestServer(testLimits)
	for _, testCase := range []struct{ target, body, expected string }{
		{"/", `{"id":1,`, `"code":-32700`},
		{"/", `[{"id":1,"method":"echo"}`, `"code":-32700`},
		{"/", strings.Repeat("[", 100_000), `"code":-32700`},
		{"/", `[]`, "batch is empty"},
		{"/", `[{},{},{},{}]`, "max_batch_requests 3"},
		{"/", strings.Repeat(" ", 1<<20+1), "max_request_bytes 1048576"},
		{"/", `{"id":1,"method":"echo","params":{"count":1.5}}`, "1.5 is not a 64-bit integer"},
		{"/", `{"id":1,"method":"echo","params":[1,"","","",5]}`, "too many parameters"},
		{"/", `{"id":1,"method":"echo","params":"text"}`, `"code":-32602`},
		{"/", `{"id":1,"method":"panic"}`, "method panic failed"},
		{"/", `[{"id":1,"method":"large"},{"id":2,"method":"large"}]`, "this batch exceed 2097152 bytes"},
		{"/echo?data=6869", "", "neither 0x followed by hex digits nor quoted text"},
		{"/echo", `{"count":1}`, "post a JSON-RPC request to the path /"},
		{"/%3Cscript%3E", "", `\u003cscript\u003e`},
	} {
		require.Contains(t, sendRequest(server, testCase.target, testCase.body).Body.String(), testCase.expected)
	}
	require.Zero(t, server.bufferedBytes.Load())
	require.Equal(t, http.StatusOK, sendRequest(server, "/echo", "").Code)
}

func TestFloodUsesOnlyItsWorkersAndIsThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(testLimits)
		var runningCount, servedCount atomic.Int32
		server.methods["busy"] = NewMethod(func(*Call, struct{}) (bool, error) {
			assert.EqualValues(t, 1, runningCount.Add(1))
			time.Sleep(maxQueueTime / 5 * 2)
			runningCount.Add(-1)
			return true, nil
		})
		server.methods["poll"] = NewMethod(func(call *Call, _ struct{}) (bool, error) {
			return true, call.Wait(func() error {
				time.Sleep(time.Minute)
				return nil
			})
		})
		cheap := server.methods["echo"]
		cheap.IsCheap = true
		server.methods["cheap"] = cheap

		var clients sync.WaitGroup
		clients.Go(func() { assert.Equal(t, http.StatusOK, sendRequest(server, "/poll", "").Code) })
		synctest.Wait()
		for range 20 {
			clients.Go(func() {
				if response := sendRequest(server, "/busy", ""); response.Code == http.StatusOK {
					servedCount.Add(1)
				} else {
					assert.Contains(t, response.Body.String(), "server is overloaded")
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		require.Equal(t, http.StatusOK, sendRequest(server, "/cheap", "").Code)
		require.Zero(t, time.Since(start))
		clients.Wait()
		require.EqualValues(t, 3, servedCount.Load())
	})
}

func TestRateLimitDelaysAndThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := testLimits
		limits.MaxRequestsPerSecond = 10
		server := newTestServer(limits)
		var clients sync.WaitGroup
		var refusedCount atomic.Int32
		for range 100 {
			clients.Go(func() {
				if server.waitForRateLimit(context.Background()) != nil {
					refusedCount.Add(1)
				}
			})
		}
		clients.Wait()
		require.InDelta(t, 70, refusedCount.Load(), 1)
	})
}

func waitForDisconnection(call *Call, _ struct{}) (bool, error) {
	return true, call.Wait(func() error {
		<-call.Done()
		return nil
	})
}

func TestConnectionLimitCountsBusyWebSockets(t *testing.T) {
	limits := testLimits
	limits.MaxConnections = 1
	server := newTestServer(limits)
	server.methods["poll"] = NewMethod(waitForDisconnection)
	address := startListening(t, server)
	socket, err := dialSocket(t, address, "")
	require.NoError(t, err)
	require.NoError(t, socket.WriteJSON(map[string]any{"id": 1, "method": "poll"}))
	require.NoError(t, socket.WriteJSON(map[string]any{"id": 2, "method": "echo"}))
	require.NoError(t, socket.ReadJSON(&struct{}{}))
	refused, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer refused.Close()
	response, err := http.ReadResponse(bufio.NewReader(refused), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "max_connections 1 reached")

	require.NoError(t, socket.Close())
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + address + "/echo")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 10*time.Millisecond)
}

func TestWebSocketChecksOriginAndSurvivesMalformedRequest(t *testing.T) {
	address := startListening(t, newTestServer(testLimits, "https://wallet.example"))
	_, err := dialSocket(t, address, "https://other.example")
	require.ErrorIs(t, err, websocket.ErrBadHandshake)
	for _, origin := range []string{"", "http://" + address, "https://wallet.example"} {
		socket, err := dialSocket(t, address, origin)
		require.NoError(t, err)
		for _, exchange := range [][2]string{
			{"{", "-32700"}, {`{"id":1,"method":"echo","params":[5]}`, `"count":5`},
			{strings.Repeat(" ", 1<<20+1), "max_request_bytes"},
		} {
			require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(exchange[0])))
			_, message, err := socket.ReadMessage()
			require.NoError(t, err)
			require.Contains(t, string(message), exchange[1])
		}
	}
}

func TestWebSocketRunsMessagesInOrderExceptThoseThatWait(t *testing.T) {
	server := newTestServer(testLimits)
	server.methods["poll"] = NewMethod(waitForDisconnection)
	socket, err := dialSocket(t, startListening(t, server), "")
	require.NoError(t, err)
	require.NoError(t, socket.WriteJSON(map[string]any{"id": -1, "method": "poll"}))
	for id := range 200 {
		require.NoError(t, socket.WriteJSON(map[string]any{"id": id, "method": "echo"}))
	}
	for id := range 200 {
		var response struct{ ID int }
		require.NoError(t, socket.ReadJSON(&response))
		require.Equal(t, id, response.ID)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(`[{"id":"a","method":"echo","params":[1,"aGk=","00","x"]},{"id":2,"method":"echo","params":{"count":"1"}}]`,
		`count=1&data=0x00&text="a"`)
	server := newTestServer(testLimits)
	delete(server.methods, "panic")
	f.Fuzz(func(t *testing.T, body, form string) {
		for _, response := range []string{
			sendRequest(server, "/", " "+body).Body.String(), sendRequest(server, "/echo", form).Body.String(),
		} {
			require.True(t, response == "" || json.Valid([]byte(response)), response)
			require.NotContains(t, response, "see the node's log")
		}
		require.Zero(t, server.bufferedBytes.Load())
	})
}
