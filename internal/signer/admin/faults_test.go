package admin

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

var faultSeed = flag.Uint64("fault-seed", 1, "seed of TestEveryCommandKeepsItsRulesUnderFaults")

// testCommand is a command that changes something, with its arguments.
type testCommand struct {
	run func(context.Context, *Admin) error
	// isApplied reports whether a registry shows the command's effect.
	isApplied func(*registry.Registry) bool
	// needsOnlyMajority is set if a replica enforces the change without storing it.
	needsOnlyMajority bool
}

func matchKey(name string, matches func(registry.Key) bool) func(*registry.Registry) bool {
	return func(contents *registry.Registry) bool {
		key, _ := contents.FindKey(name)
		return key.Name == name && matches(key)
	}
}

func matchCredential(name string, isRevoked bool) func(*registry.Registry) bool {
	return func(contents *registry.Registry) bool {
		for _, credential := range contents.Credentials {
			if credential.Name == name && credential.Revoked == isRevoked {
				return true
			}
		}
		return false
	}
}

func getError[Result any](_ Result, err error) error { return err }

func isGenerated(key registry.Key) bool { return !key.Generating }

// listKeyCommands returns functions that prepare a command on a healthy cluster. No two commands share a key or a node.
func listKeyCommands() map[string]func(c *testCluster) testCommand {
	return map[string]func(c *testCluster) testCommand{
		"generate": func(*testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.GenerateKeys(ctx, []KeySpec{{Name: "generated", ChainID: "demo-2"}}))
			}, isApplied: matchKey("generated", isGenerated)}
		},
		"import": func(c *testCluster) testCommand {
			privateKey, err := keystore.NewPrivateKey(make([]byte, 32))
			require.NoError(c.t, err)
			imports := []KeyImport{{
				KeySpec: KeySpec{Name: "imported", ChainID: "demo-2"}, PrivateKey: privateKey, WasNeverReset: true,
			}}
			return testCommand{
				run:       func(ctx context.Context, a *Admin) error { return getError(a.ImportKeys(ctx, imports)) },
				isApplied: matchKey("imported", isGenerated),
			}
		},
		"reuse": func(*testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.ReuseKeys(ctx, []KeySpec{{Name: "reused", ChainID: "demo-2"}}, []string{"key"}))
			}, isApplied: matchKey("reused", func(key registry.Key) bool { return key.Reused })}
		},
		"remove": func(c *testCluster) testCommand {
			c.generateKey("removed")
			backupPath := c.writeBackup(DirectoryName)
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.RemoveKeys(ctx, []string{"removed"}, backupPath))
			}, isApplied: matchKey("removed", func(key registry.Key) bool { return key.Removed })}
		},
		"export": func(c *testCluster) testCommand {
			c.generateKey("exported")
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.ExportKey(ctx, "exported", 0, func(KeyImport) error { return nil }))
			}, isApplied: matchKey("exported", func(key registry.Key) bool { return key.Export != nil })}
		},
		"migrate": func(c *testCluster) testCommand {
			c.generateKey("migrated")
			target := startTestCluster(c.t)
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return MigrateKeys(ctx, a, target.admin, MigrateOptions{Keys: []string{"migrated"}})
			}, isApplied: matchKey("migrated", func(key registry.Key) bool { return key.Export != nil && key.Export.Delivered })}
		},
		"recover": func(c *testCluster) testCommand {
			lost := initTestCluster(c.t)
			lost.generateKey("recovered")
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(PrepareRecovery(ctx, lost.admin, a, MigrateOptions{}))
			}, isApplied: matchKey("recovered", isGenerated)}
		},
	}
}

func listChainCommands() map[string]func(c *testCluster) testCommand {
	matchAttachment := func(spec AttachmentSpec, isRemoved bool) func(*registry.Registry) bool {
		return func(contents *registry.Registry) bool {
			entry, found := contents.Attachments[registry.Attachment{Replica: spec.Replica, Address: spec.Address}.GetID()]
			return found && entry.Removed == isRemoved
		}
	}
	newSpec := func(c *testCluster, key string) AttachmentSpec {
		return AttachmentSpec{Key: c.generateKey(key).Name, Replica: "b", Address: "tcp://" + c.allocateAddress("")}
	}
	return map[string]func(c *testCluster) testCommand{
		"attach": func(c *testCluster) testCommand {
			spec := newSpec(c, "attached")
			return testCommand{
				run:       func(ctx context.Context, a *Admin) error { return a.Attach(ctx, spec) },
				isApplied: matchAttachment(spec, false),
			}
		},
		"detach": func(c *testCluster) testCommand {
			spec := newSpec(c, "detached")
			require.NoError(c.t, c.admin.Attach(c.t.Context(), spec))
			return testCommand{
				run:       func(ctx context.Context, a *Admin) error { return a.Detach(ctx, spec) },
				isApplied: matchAttachment(spec, true),
			}
		},
		"resume": func(*testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.ResumeKeys(ctx, ResumeSpec{ChainID: testChainID, Keys: []string{"key"}, TrustRPC: true}))
			}, isApplied: func(contents *registry.Registry) bool { return contents.StockRoots[testChainID].Revision > 0 }}
		},
		"pin": func(*testCluster) testCommand {
			root := proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: 1, Hash: chain.Hash{2}}
			return testCommand{
				run:       func(ctx context.Context, a *Admin) error { return a.PinTrustRoot(ctx, "demo-3", root, PinOptions{}) },
				isApplied: func(contents *registry.Registry) bool { return contents.TrustRoots["demo-3"].Revision > 0 },
			}
		},
		"set-operator": func(*testCluster) testCommand {
			return testCommand{
				run:       func(ctx context.Context, a *Admin) error { return a.SetOperator(ctx, "jisoo") },
				isApplied: func(contents *registry.Registry) bool { return contents.Cluster.Operator == "jisoo" },
			}
		},
	}
}

func listCredentialCommands() map[string]func(c *testCluster) testCommand {
	commands := map[string]func(c *testCluster) testCommand{
		"issue": func(*testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.IssueNodeCredentials(ctx, []NodeSpec{{"issued", "key"}}))
			}, isApplied: matchCredential("issued", false), needsOnlyMajority: true}
		},
		"observer": func(c *testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return a.CreateObserverHome(ctx, "on-call", c.join("on-call"))
			}, isApplied: matchCredential("on-call", false), needsOnlyMajority: true}
		},
		"replace": func(c *testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return a.ReplaceReplica(ctx, ReplicaSpec{Name: "w"}, c.join("new-w"))
			}, isApplied: matchCredential("w", true)}
		},
	}
	for _, mayStopSigning := range []bool{false, true} {
		node := fmt.Sprint("revoked-", mayStopSigning)
		commands[fmt.Sprint("revoke stop-signing=", mayStopSigning)] = func(c *testCluster) testCommand {
			c.issueCredential(node, "key")
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return a.RevokeCredentials(ctx, []string{node}, mayStopSigning)
			}, isApplied: matchCredential(node, true)}
		}
	}
	for _, name := range []string{DirectoryName, "a"} {
		commands["rotate "+name] = func(*testCluster) testCommand {
			return testCommand{run: func(ctx context.Context, a *Admin) error {
				return getError(a.RotateCredential(ctx, name, false))
			}, isApplied: matchCredential(name, true)}
		}
	}
	return commands
}

// faultCase is one command under one condition.
type faultCase struct {
	*testCluster
	random   *rand.Rand
	commands []testCommand
	// homePaths has the admin home of each command.
	homePaths []string
	// faultyReplica is the replica that a failure must name. Without one, only a concurrent command excuses a failure.
	faultyReplica string
}

func (f *faultCase) runCommand(index int) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	opened, err := Open(f.homePaths[index], f.getOptions(adminHost))
	if err != nil {
		return err
	}
	return errors.Join(f.commands[index].run(ctx, opened), ctx.Err())
}

func (f *faultCase) hasNewWitness() bool { return getError(home.Open(f.join("new-w"), nil)) == nil }

// requireEnforcement reads the homes of the replicas, except one that has been replaced.
func (f *faultCase) requireEnforcement(command testCommand) {
	for _, name := range testReplicaNames {
		if name == "w" && f.hasNewWitness() || name == f.faultyReplica && command.needsOnlyMajority {
			continue
		}
		require.True(f.t, command.isApplied(f.readRegistry(name)), "replica %s lacks a change that succeeded", name)
	}
}

func (f *faultCase) injectFault(condition string) (repair func()) {
	victim := testReplicaNames[f.random.IntN(len(testReplicaNames))]
	switch condition {
	case "site cut":
		f.faultyReplica = "b"
		f.cutSite()
		return func() {
			f.restoreLinks()
			// A peer counts as heard for a second after its last frame. After that, only a new connection shows it.
			time.Sleep(time.Second)
		}
	case "full disk":
		f.faultyReplica = victim
		return f.failDisk(victim)
	case "hung disk":
		f.faultyReplica = victim
		return f.hangDisk(victim)
	}
	return func() {}
}

func (f *faultCase) checkRules(condition string, preparations []func(*testCluster) testCommand) {
	olderPath, node := f.copyHome(DirectoryName), f.issueCredential("node", "key")
	require.NoError(f.t, f.connectNode(f.t.Context(), node, "a", "a"))
	for _, prepare := range preparations {
		f.commands = append(f.commands, prepare(f.testCluster))
		path := f.admin.home.Path
		if condition == "older home" || len(preparations) > 1 && f.random.IntN(2) == 0 {
			path = olderPath
		}
		f.homePaths = append(f.homePaths, path)
	}
	repair := f.injectFault(condition)
	results := make([]error, len(f.commands))
	var running sync.WaitGroup
	for index := range results {
		running.Go(func() { results[index] = f.runCommand(index) })
	}
	running.Wait()
	for index, err := range results {
		require.NotErrorIs(f.t, err, context.DeadlineExceeded)
		switch {
		case err == nil:
			f.requireEnforcement(f.commands[index])
		case f.faultyReplica != "":
			require.ErrorContains(f.t, err, "replica "+f.faultyReplica)
		default:
			require.Contains(f.t, results, nil)
		}
	}
	repair()
	f.repeatCommands(results, olderPath)
	for _, name := range []string{"a", "b"} {
		require.NoError(f.t, f.checkAccess(node, name))
		require.True(f.t, keystore.HasKey(f.join(name, home.KeyDirectory), f.key.PublicKey.Address().String()))
	}
}

// repeatCommands runs those that have failed from the admin home that is still valid.
func (f *faultCase) repeatCommands(results []error, olderPath string) {
	getSubject := func(path string) pki.Subject { return f.openHome(path).home.GetCredential().Subject }
	paths := slices.DeleteFunc([]string{f.admin.home.Path, olderPath}, func(path string) bool {
		return f.readRegistry("a").CheckCertificate(getSubject(path)) != nil ||
			f.readRegistry("b").CheckCertificate(getSubject(path)) != nil
	})
	require.NotEmpty(f.t, paths, "every admin home is locked out")
	f.admin = f.openHome(paths[0])
	if f.hasNewWitness() {
		f.stopReplicas("w")
		f.startReplica("w", f.join("new-w"))
	}
	f.waitUntil("every replica hears its peers", func() bool {
		status := f.admin.GetStatus(f.t.Context())
		index := slices.IndexFunc(status.Keys, func(key KeyReport) bool { return key.Name == "key" })
		return status.Replicas[witnessIndex].Reachable && len(status.Keys[index].Fences) == 0 &&
			status.checkReplicaLoss(witnessIndex) == nil
	})
	for index, err := range results {
		if f.homePaths[index] = paths[0]; err != nil {
			if repetitionErr := f.runCommand(index); !errors.Is(repetitionErr, errAlreadyReplaced) {
				require.NoError(f.t, repetitionErr, "repetition after: %v", err)
			}
		}
	}
	for _, command := range f.commands {
		f.requireEnforcement(command)
	}
}

// A success is enforced by every replica. A failure names the faulty one, and a repetition after the repair succeeds.
// Neither costs another key, a working credential or the administrator's access.
func TestEveryCommandKeepsItsRulesUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute on two cores")
	}
	preparations := listKeyCommands()
	maps.Copy(preparations, listChainCommands())
	maps.Copy(preparations, listCredentialCommands())
	names, seeds := slices.Sorted(maps.Keys(preparations)), rand.New(rand.NewPCG(*faultSeed, 0))
	// The cases mostly wait for timeouts, so more run at once than there are cores.
	var cases errgroup.Group
	cases.SetLimit(12)
	for _, condition := range []string{"hung disk", "full disk", "site cut", "older home", "concurrent"} {
		for index, name := range names {
			random, selected := rand.New(rand.NewPCG(seeds.Uint64(), 0)), []func(*testCluster) testCommand{preparations[name]}
			if condition == "concurrent" {
				other := names[(index+1+random.IntN(len(names)-1))%len(names)]
				name, selected = name+" and "+other, append(selected, preparations[other])
			}
			cases.Go(func() error {
				t.Run(condition+"/"+name, func(t *testing.T) {
					(&faultCase{testCluster: startTestCluster(t), random: random}).checkRules(condition, selected)
				})
				return nil
			})
		}
	}
	require.NoError(t, cases.Wait())
}
