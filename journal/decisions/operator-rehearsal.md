# Rehearsing the operator's manual on real processes

## Problem

Several operating features existed only in tests that imitated their surroundings: alert rules on synthetic series,
a container as a `chmod`, and sentry mode between in-process hosts. The set-up page had never been run as printed.

## Alerts

Each rule file raised one alert per cause by itself. Loaded into one Prometheus, against real faults, four causes raised two:

| Cause | Alerts | Kept |
|---|---|---|
| A standby is down | `NodeDown`, `SignerNodesDown` | The first, unless more nodes are disconnected than down |
| Both nodes of a key are down | `SignerKeysHaveNoNode`, `NodeDown` | The first |
| Over two thirds are dark | `SignerChainHalted`, `NodeBehind` | The first |
| A key is jailed | `KeyJailed`, `SignerKeysNotAdvancing` | The first, unless more keys stand still than are jailed |

Alertmanager's inhibition would do the same, but needs a second configuration that each user must merge. Comparing counts
instead of labels can hide a second cause behind the first until that is repaired. The loss of a site still raises one
alert for its nodes and one for its replica.

A wrong guess: the test's opening check, that no alert fires, took three seconds, and Prometheus starts scraping after
five. It could not fail. The test now waits for all targets.

## Grafana

No Grafana package was available, so the dashboard has still not been displayed. It passes the strict
parser and validator of Grafana's Foundation SDK v0.0.22, after gaining the `annotations` field that these require. Reading
its queries showed that "Keys that cannot sign" stayed at 0 when all of a key's nodes were down, because only
nodes supplied its series. It now also counts the keys that have no node at the signer.

## Containers

Nodes and replicas ran unchanged in mount, PID and UTS namespaces, with a read-only root and configuration, a new user ID at
each start, group-owned volumes, and an empty or changed machine ID. No container engine or Kubernetes was involved.

## Many keys

The set-up page stopped before staking, and each `key prove` derived the passphrase's key again. With one command for all
keys, the test of 60 keys took 84 s instead of 132 s, in one run each. Sentry mode needed three edits in each of 120 files,
and now has a flag of `node init`.

## The supply query

It summed every account under the state lock. Deriving the balances from the total would have been free, but would make
the conservation that clients check true by construction. The state keeps running sums instead, rebuilt when it loads.
