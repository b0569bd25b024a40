package chainwatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestSurveyKeepsVoteThatNodeHasLostSince(t *testing.T) {
	key, prevote := chain.PublicKey{1}, chain.Position{Height: 5, Step: chain.StepPrevote}
	for name, first := range map[string]Report{
		"in an earlier inspection": {Shown: Positions{key: prevote}},
		"before the survey":        {EarlierShown: Positions{key: prevote}},
	} {
		survey, later := VoteSurvey{}, Report{Height: 4, HasVotes: true, RoundHeight: 5}
		for _, report := range []Report{first, later} {
			_, err := survey.AddReports([]Report{report}, key, 4)
			require.Error(t, err, name)
		}
		halt, err := survey.AddReports([]Report{later}, key, 4)
		require.NoError(t, err, name)
		require.Equal(t, lease.Halt{Height: 4, Shown: prevote, CoversEveryNode: true}, halt, name)
	}
}
