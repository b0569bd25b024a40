package jsonrpc

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReplyRepeatsNoLargePartOfRequest(t *testing.T) {
	server, large := newTestServer(testLimits), strings.Repeat("1", 100_000)
	server.methods["fail"] = NewMethod(func(_ *Call, params echoParams) (any, error) {
		return nil, fmt.Errorf("invalid text %s", params.Text)
	})
	for request, expected := range map[string]string{
		`{"id":` + large + `,"method":"echo"}`:                       "limit is 256",
		`{"id":1,"method":"fail","params":{"text":"` + large + `"}}`: "invalid text",
	} {
		body := sendRequest(server, "/", request).Body.String()
		require.Less(t, len(body), 2*maxErrorRunes)
		require.Contains(t, body, expected)
	}
}

func TestSmallResultsOfOneBatchCountTogether(t *testing.T) {
	server := newTestServer(testLimits)
	server.methods["small"] = NewMethod(func(*Call, struct{}) (string, error) {
		return strings.Repeat("x", smallMessageBytes*2/3), nil
	})
	server.bufferedBytes.Store(int64(testLimits.MaxBufferedBytes))
	const request = `{"id":1,"method":"small"}`
	require.NotContains(t, sendRequest(server, "/", request).Body.String(), "error")
	require.Contains(t, sendRequest(server, "/", "["+request+","+request+"]").Body.String(), "in transit exceed")
	require.EqualValues(t, testLimits.MaxBufferedBytes, server.bufferedBytes.Load())
}

func TestWaitingBatchReleasesMemoryThatOthersLack(t *testing.T) {
	for _, isMemoryShort := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			limits := testLimits
			limits.MaxBatchRequests = 10
			server, pollCount := newTestServer(limits), 0
			server.methods["large"] = NewMethod(func(*Call, struct{}) (string, error) {
				return strings.Repeat("x", 2*smallMessageBytes), nil
			})
			server.methods["poll"] = NewMethod(func(*Call, struct{}) (int, error) {
				if pollCount++; isMemoryShort {
					require.Error(t, (&reservation{server: server}).grow(limits.MaxBufferedBytes))
				}
				time.Sleep(transferTimeout * 2 / 3)
				return pollCount, nil
			})
			body := sendRequest(server, "/", `[{"id":1,"method":"large"}`+strings.Repeat(`,{"id":1,"method":"poll"}`, 9)+"]")
			refusalCount := strings.Count(body.Body.String(), "has held its memory")
			require.Equal(t, 9, pollCount+refusalCount)
			require.Equal(t, map[bool]int{false: 0, true: 7}[isMemoryShort], refusalCount)
		})
	}
}

func TestHeaderLinesAreLimitedForEachRequest(t *testing.T) {
	address := startListening(t, newTestServer(testLimits))
	for _, headerCount := range []int{400, 400, 400, 5000} {
		request, err := http.NewRequest(http.MethodPost, "http://"+address,
			strings.NewReader(strings.Repeat("\n", 20_000)+`{"id":1,"method":"echo"}`))
		require.NoError(t, err)
		for index := range headerCount {
			request.Header.Set(fmt.Sprint("Header-", index), "value")
		}
		response, err := http.DefaultClient.Do(request)
		isServed := err == nil && response.StatusCode == http.StatusOK
		if err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			require.NoError(t, response.Body.Close())
		}
		require.Equal(t, headerCount < maxHeaderLines, isServed, "%d headers: %v", headerCount, err)
	}
}

// slowWriter takes almost transferTimeout for each megabyte.
type slowWriter struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (w *slowWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *slowWriter) Write(data []byte) (int, error) {
	time.Sleep(transferTimeout * time.Duration(len(data)) / 1_200_000)
	if time.Now().After(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return w.ResponseRecorder.Write(data)
}

func TestSlowReaderKeepsMemoryOnlyWhileNobodyLacksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(testLimits)
		readSlowly := func() int {
			writer := &slowWriter{ResponseRecorder: httptest.NewRecorder()}
			server.handleHTTP(writer, httptest.NewRequest(http.MethodGet, "/large", nil))
			return writer.Body.Len()
		}
		require.Greater(t, readSlowly(), 3<<20)
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() { readSlowly() })
		time.Sleep(time.Second)
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(server, "/large", "").Code)
		time.Sleep(2 * transferTimeout)
		require.Equal(t, http.StatusOK, sendRequest(server, "/large", "").Code)
	})
}

func TestRequestOvertakesDueSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(testLimits)
		var subscriptions sync.WaitGroup
		defer subscriptions.Wait()
		for range 500 {
			subscriptions.Go(func() {
				_ = server.RunOnWorker(t.Context(), "subscribe", func() error {
					time.Sleep(10 * time.Millisecond)
					return nil
				})
			})
		}
		synctest.Wait()
		require.Equal(t, http.StatusOK, sendRequest(server, "/echo", "").Code)
	})
}

func TestBackgroundTaskOvertakesQueuedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestDuration = 100 * time.Millisecond
		server := newTestServer(testLimits)
		server.methods["scan"] = newSleepingMethod(requestDuration)
		var scanners sync.WaitGroup
		defer scanners.Wait()
		for range 20 {
			scanners.Go(func() { sendRequest(server, "/scan", "") })
		}
		synctest.Wait()
		start := time.Now()
		require.NoError(t, server.RunOnWorker(t.Context(), "index", func() error { return nil }))
		require.Equal(t, requestDuration, time.Since(start))
	})
}

func TestReservedWorkerRunsOneRequestAtATimeBesideOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, status := newTestServer(testLimits), newSleepingMethod(time.Millisecond)
		status.HasReservedWorker = true
		server.methods["scan"], server.methods["status"] = newSleepingMethod(time.Second), status
		var scanners, pollers sync.WaitGroup
		defer scanners.Wait()
		scanners.Go(func() { sendRequest(server, "/scan", "") })
		synctest.Wait()
		start := time.Now()
		for range 5 {
			pollers.Go(func() { sendRequest(server, "/status", "") })
		}
		pollers.Wait()
		require.Equal(t, 5*time.Millisecond, time.Since(start))
	})
}

func newSleepingMethod(duration time.Duration) Method {
	return NewMethod(func(*Call, struct{}) (struct{}, error) {
		time.Sleep(duration)
		return struct{}{}, nil
	})
}

func TestReservedMemoryCountsUntilTheResultReplacesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(testLimits)
		server.methods["hold"] = NewMethod(func(call *Call, _ struct{}) (string, error) {
			if err := call.Reserve(3 << 20); err != nil {
				return "", err
			}
			return strings.Repeat("x", 3<<20), call.Wait(func() error {
				time.Sleep(time.Second)
				return nil
			})
		})
		var first sync.WaitGroup
		first.Go(func() { assert.Equal(t, http.StatusOK, sendRequest(server, "/hold", "").Code) })
		synctest.Wait()
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(server, "/hold", "").Code)
		first.Wait()
		require.Zero(t, server.bufferedBytes.Load())
	})
}

func TestShortSubscriptionsShareOneTurnBetweenLongRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestDuration = 100 * time.Millisecond
		limits := testLimits
		limits.WorkerCount = 1
		server := newTestServer(limits)
		server.methods["scan"] = newSleepingMethod(requestDuration)
		var scanners, subscriptions sync.WaitGroup
		defer scanners.Wait()
		for range 2 {
			scanners.Go(func() {
				for range 30 {
					sendRequest(server, "/scan", "")
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		for range 40 {
			subscriptions.Go(func() {
				_ = server.RunOnWorker(t.Context(), "subscribe", func() error {
					time.Sleep(100 * time.Microsecond)
					return nil
				})
			})
		}
		subscriptions.Wait()
		require.Greater(t, time.Since(start), requestDuration)
		require.Less(t, time.Since(start), 3*requestDuration)
	})
}

func TestConnectionIsBusyUntilItsReplyIsWritten(t *testing.T) {
	limits := testLimits
	limits.MaxConnections, limits.MaxBufferedBytes = 1, 64<<20
	server := newTestServer(limits)
	server.methods["download"] = NewMethod(func(*Call, struct{}) (json.RawMessage, error) {
		return make([]byte, 32<<20), nil // This exceeds the socket buffers.
	})
	address := startListening(t, server)
	download, err := http.Get("http://" + address + "/download")
	require.NoError(t, err)
	defer download.Body.Close()
	if newcomer, err := http.Get("http://" + address + "/echo"); err == nil {
		require.NoError(t, newcomer.Body.Close())
	}
	_, err = io.Copy(io.Discard, download.Body)
	require.NoError(t, err)
}
