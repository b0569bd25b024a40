//go:build integration

package mutation_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	mutatedPackages = []string{"signer/safety", "signer/proof", "signer/safety/lease"}
	testedPackages  = []string{"signer/safety", "signer/proof", "signer/safety/lease", "signer/replication"}
	// unmutatedFiles decide no signature: they choose between nodes, time an agreement on a tag, or describe the lease.
	unmutatedFiles = []string{"lease/arbiter.go", "lease/epoch.go", "lease/status.go"}
)

// unitTest is one test function of an instrumented binary.
type unitTest struct {
	binary, directory, name string
	duration                time.Duration
	// coveredMutants are those that change the course of the test.
	coveredMutants map[int]bool
}

func (u *unitTest) newCommand(t *testing.T, variable string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), u.binary, "-test.timeout=1m", "-test.run=^"+u.name+"$")
	if filepath.Base(u.directory) == "lease" {
		command.Args = append(command.Args, "-test.short")
	}
	command.Dir = u.directory
	command.Env = append(
		os.Environ(),
		variable,
		"GOMAXPROCS=2",
		"RAPID_NOFAILFILE=true",
		"RAPID_SEED=1",
		"RAPID_CHECKS=20",
		"RAPID_SHRINKTIME=0s",
	)
	return command
}

// TestEveryConditionIsNeeded forces each condition of the safety core to false and to true. A test must fail each
// time, unless testdata/survivors.txt says why none can.
func TestEveryConditionIsNeeded(t *testing.T) {
	root, err := filepath.Abs("../../internal")
	require.NoError(t, err)
	files, names := instrumentPackages(t, root, mutatedPackages)
	tests := buildTests(t, root, writeOverlay(t, files))
	measureCoverage(t, tests)
	slices.SortFunc(tests, func(a, b *unitTest) int { return cmp.Compare(a.duration, b.duration) })

	expectedSurvivors := readSurvivors(t)
	require.Subset(t, names, expectedSurvivors, "testdata/survivors.txt lists a condition that no longer exists")
	group := newWorkerGroup()
	for index, name := range names {
		detectsMutant := func(test *unitTest) bool {
			return test.coveredMutants[index] && test.newCommand(t, fmt.Sprint("MUTANT=", index)).Run() != nil
		}
		group.Go(func() error {
			if !slices.Contains(expectedSurvivors, name) && !slices.ContainsFunc(tests, detectsMutant) {
				t.Errorf("no test detects %s", name)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d mutants, %d expected survivors", len(names), len(expectedSurvivors))
}

func newWorkerGroup() *errgroup.Group {
	group := &errgroup.Group{}
	group.SetLimit(runtime.GOMAXPROCS(0))
	return group
}

func readSurvivors(t *testing.T) []string {
	content, err := os.ReadFile("testdata/survivors.txt")
	require.NoError(t, err)
	isComment := func(line string) bool { return line == "" || strings.HasPrefix(line, "#") }
	return slices.DeleteFunc(strings.Split(string(content), "\n"), isComment)
}

func buildTests(t *testing.T, root, overlayPath string) (tests []*unitTest) {
	for _, packagePath := range testedPackages {
		binary, directory := filepath.Join(t.TempDir(), "test"), filepath.Join(root, packagePath)
		build := exec.CommandContext(
			t.Context(),
			"go",
			"test",
			"-c",
			"-vet=off",
			"-overlay",
			overlayPath,
			"-o",
			binary,
			directory,
		)
		output, err := build.CombinedOutput()
		require.NoError(t, err, string(output))
		output, err = exec.CommandContext(t.Context(), binary, "-test.list=^Test").Output()
		require.NoError(t, err)
		for name := range strings.FieldsSeq(string(output)) {
			tests = append(tests, &unitTest{binary: binary, directory: directory, name: name, coveredMutants: map[int]bool{}})
		}
	}
	return tests
}

// measureCoverage also shows that every test passes without a mutant.
func measureCoverage(t *testing.T, tests []*unitTest) {
	group, directory := newWorkerGroup(), t.TempDir()
	for index, test := range tests {
		path := filepath.Join(directory, strconv.Itoa(index))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		group.Go(func() error {
			command := test.newCommand(t, "COVERAGE="+path)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%s fails without a mutant: %w\n%s", test.name, err, output)
			}
			test.duration = command.ProcessState.UserTime()
			content, err := os.ReadFile(path)
			for field := range strings.FieldsSeq(string(content)) {
				mutantIndex, _ := strconv.Atoi(field)
				test.coveredMutants[mutantIndex] = true
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}
