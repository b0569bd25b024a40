package localnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

func TestLowerPriorityOfOrdinaryProcessesOnlyOnRequest(t *testing.T) {
	command := supervisor.Command{Executable: "haltsafe", Arguments: []string{"child"}, Environment: []string{"GOMAXPROCS=2"}}
	lowered := supervisor.Command{Executable: "nice", Arguments: []string{"-n", "10", "haltsafe", "child"}, Environment: []string{"GOMAXPROCS=1"}}
	ordinaryNode, relay, operatorReplica := &layout.Process{Validator: 1}, &layout.Process{Validator: 2, IsSeed: true}, &layout.Process{Replica: "a"}
	require.Equal(t, command, limitCPU(command, ordinaryNode, 32, false))
	require.Equal(t, lowered, limitCPU(command, ordinaryNode, 32, true))
	require.Equal(t, command, limitCPU(command, relay, 32, true))
	require.Equal(t, command, limitCPU(command, operatorReplica, 32, true))
}
