package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseCommission(t *testing.T) {
	for text, expected := range map[string]uint16{"0%": 0, "5%": 500, "7.25%": 725, "0.07%": 7, "100%": 10_000} {
		basisPoints, err := parseCommission(text)
		require.NoError(t, err)
		require.Equal(t, expected, basisPoints, text)
	}
	for _, text := range []string{"0.05", "5", "-1%", "100.01%", "1.234%", "%"} {
		_, err := parseCommission(text)
		require.ErrorContains(t, err, "percent sign", text)
	}
}
