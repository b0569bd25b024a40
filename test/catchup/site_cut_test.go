package catchup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// The standbys of half of the power lose their peers, with or without their signer, while the chain runs on.
func TestCutOffStandbysConfirmNoHalt(t *testing.T) {
	for name, others := range map[string][]string{
		"keeping the signer": {"primary", "validator:3-4"}, "losing the signer": {"primary", "validator:3-4", "signer"},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t, 4, 2)
			waitForBlocks(t, network, 4)
			standby, _ := selectNode(t, network, "standby:1")
			answersQuery := func() bool { return queryState(t, standby) == nil }
			require.Eventually(t, answersQuery, waitTimeout, 50*time.Millisecond)
			startEvent(t, network, scenario.Event{Do: scenario.Cut, A: []string{"standby"}, B: others})
			waitForHalt(t, standby)
			waitForBlocks(t, network, 75) // Any statement from before the cut has expired.
			require.Never(t, answersQuery, observationTime, 50*time.Millisecond)
			require.ErrorContains(t, queryState(t, standby), "may be isolated")
		})
	}
}
