package cli

import (
	"io/fs"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/home"
)

// No setting may turn protection off, so a new one must be examined before it is listed here.
func TestReplicaHasOnlyListedSettings(t *testing.T) {
	command, _, err := newRootCommand().Find([]string{"signer", "start"})
	require.NoError(t, err)
	var flags, fields, variables []string
	for _, set := range []*pflag.FlagSet{command.LocalFlags(), command.InheritedFlags()} {
		set.VisitAll(func(flag *pflag.Flag) { flags = append(flags, flag.Name) })
	}
	require.ElementsMatch(t, []string{"home", "listen", "metrics-listen", "restore", "log-format", "log-level"}, flags)

	for field := range reflect.TypeFor[home.Config]().Fields() {
		fields = append(fields, field.Name)
	}
	require.ElementsMatch(t, []string{"Version", "Listen", "MetricsListen", "JournalMiB", "AuditMiB"}, fields)

	sources, pattern := os.DirFS("../signer"), regexp.MustCompile(`\.(?:Getenv|LookupEnv|Environ)\("?(\w*)`)
	require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(sources, path)
		for _, match := range pattern.FindAllSubmatch(source, -1) {
			variables = append(variables, string(match[1]))
		}
		return err
	}))
	require.ElementsMatch(t, []string{
		"GOGC", "GOMAXPROCS", "HOME", "PassphraseFileVariable", "PlatformUUIDVariable", "StateHomeVariable",
	}, variables)
}
