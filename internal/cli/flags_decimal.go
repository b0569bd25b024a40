package cli

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerFlagType = regexp.MustCompile(`^u?int\d*$`)

// decimalValue parses an integer flag in base 10. pflag would read 010 as 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isDecimal := new(big.Int).SetString(text, 10)
	if !isDecimal {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// requireDecimalFlags applies decimalValue to the integer flags of command and its subcommands.
func requireDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerFlagType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		requireDecimalFlags(subcommand)
	}
}
