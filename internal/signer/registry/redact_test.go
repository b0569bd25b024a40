package registry

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRedactionLeavesOnlySchemeAndHost(t *testing.T) {
	for text, expected := range map[string]string{
		"--rpc https://token@rpc/token?key=token --home a/b":         "--rpc https://rpc --home a/b",
		"--rpc=rpc:443/token --reference-rpc [::1]:1?key=a=b":        "--rpc=rpc:443 --reference-rpc [::1]:1",
		"--rpc wss://rpc/token --reference-rpc=htps://rpc/token":     "--rpc wss://rpc --reference-rpc=htps://rpc",
		"--rpc unix:///run/rpc --privval tcp://node:26659":           "--rpc unix:///run/rpc --privval tcp://node:26659",
		`RPC http://token:xxxxx@rpc/token: Post "http://rpc/token":`: `RPC http://rpc: Post "http://rpc":`,
	} {
		require.Equal(t, expected, strings.Join(RedactArguments(strings.Fields(text)), " "))
	}
}
