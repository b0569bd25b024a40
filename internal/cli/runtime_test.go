package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecognizeTheCommandsThatRunANode(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	for line, expected := range map[string]bool{
		"node start --home node1":                          true,
		"--log-level debug node start":                     true,
		`localnet child {"is_node":true} --log-level info`: true,
		`localnet child {"index":3} --log-level info`:      false,
		"signer start": false,
		"node status":  false,
		"unknown":      false,
		"":             false,
	} {
		require.Equal(t, expected, startsAdaptiveNode(newRootCommand(), strings.Fields(line)), line)
	}
	t.Setenv("GOMAXPROCS", "1")
	require.False(t, startsAdaptiveNode(newRootCommand(), []string{"node", "start"}))
}
