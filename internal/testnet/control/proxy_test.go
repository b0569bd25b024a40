package control

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

func TestProxyGivesWholeRepliesAndAnnouncesEachSwitch(t *testing.T) {
	const repeatCount = 10_000
	var isPrimaryFailing atomic.Bool
	startNode := func(name string, role layout.Role) *layout.Process {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			reply := strings.Repeat(string(body), repeatCount)
			response.Header().Set("Content-Length", strconv.Itoa(len(reply)))
			if role == layout.RolePrimary && isPrimaryFailing.Load() {
				reply = reply[:len(reply)/2]
			}
			_, _ = io.WriteString(response, reply)
		}))
		t.Cleanup(server.Close)
		return &layout.Process{Name: name, Role: role, HTTPAddress: server.Listener.Addr().String()}
	}
	nodes := []*layout.Process{
		startNode("primary-1", layout.RolePrimary), startNode("validator-2", layout.RoleOutsiderNode),
	}
	announcements := make(chan string, 10)
	proxy := httptest.NewServer(newProxy(
		func() []*layout.Process { return nodes }, func(text string) { announcements <- text }))
	defer proxy.Close()

	for index, owner := range []string{"the operator", "an outsider"} {
		for range 500 {
			response, err := proxy.Client().Post(proxy.URL, "text/plain", strings.NewReader("request"))
			require.NoError(t, err)
			reply, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, len("request")*repeatCount, len(reply))
			require.Equal(t, nodes[index].Name, response.Header.Get(NodeHeader))
		}
		require.Len(t, announcements, 1)
		require.Contains(t, <-announcements, nodes[index].Name+", a node of "+owner)
		isPrimaryFailing.Store(true)
	}
}
