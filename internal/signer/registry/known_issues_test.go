package registry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an expected failure. The redaction should remove the path of the second URL.
func TestRedactionKeepsURLAfterSocketPath(t *testing.T) {
	arguments := []string{"--rpc", "unix:///a,https://h/TOKEN"}
	require.Equal(t, arguments, RedactArguments(arguments))
}
