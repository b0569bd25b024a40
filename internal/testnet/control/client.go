package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// GetDefaultDirectory returns the directory of a localnet that was started without --dir.
func GetDefaultDirectory() string {
	parent, err := os.UserCacheDir()
	if err != nil {
		return ".haltsafe-localnet"
	}
	return filepath.Join(parent, "haltsafe", "localnet")
}

// formatSocketPath names the control socket through a descriptor of its directory,
// because the path of a Unix socket may have only 107 bytes.
func formatSocketPath(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/control.sock", directory.Fd())
}

// Client controls the localnet in a directory.
type Client struct{ Directory string }

// GetStatus returns the state of the localnet.
func (c Client) GetStatus(ctx context.Context) (*Status, error) {
	return c.sendRequest(ctx, http.MethodGet, "/v1/status", nil)
}

// StartFault applies event now. It lasts for event.For, or until EndFaults.
func (c Client) StartFault(ctx context.Context, event scenario.Event) (*Status, error) {
	body, err := json.Marshal(event)
	if err != nil {
		return nil, err
	}
	return c.sendRequest(ctx, http.MethodPost, "/v1/faults", body)
}

// EndFaults ends every event in force.
func (c Client) EndFaults(ctx context.Context) (*Status, error) {
	return c.sendRequest(ctx, http.MethodDelete, "/v1/faults", nil)
}

func (c Client) sendRequest(ctx context.Context, method, path string, body []byte) (*Status, error) {
	connection, err := c.dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("no localnet is running in %s; start one with `haltsafe localnet up`, or pass --dir: %w",
			c.Directory, err)
	}
	defer connection.Close()
	request, err := http.NewRequestWithContext(ctx, method, "http://localnet"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, err := io.ReadAll(response.Body)
		return nil, errors.Join(errors.New(string(bytes.TrimSpace(message))), err)
	}
	status := new(Status)
	return status, json.NewDecoder(response.Body).Decode(status)
}

func (c Client) dial(ctx context.Context) (net.Conn, error) {
	directory, err := os.Open(c.Directory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return new(net.Dialer).DialContext(ctx, "unix", formatSocketPath(directory))
}
