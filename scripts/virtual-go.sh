#!/usr/bin/env bash
# Runs a go command with virtual time. Usage: scripts/virtual-go.sh build|test|run [ARGUMENT...]
# It passes edited copies of runtime files through -overlay, and does not modify GOROOT.
set -euo pipefail
readonly supported_version=go1.26

subcommand=${1:?usage: scripts/virtual-go.sh build|test|run [ARGUMENT...]}
version=$(go env GOVERSION)
if [[ $version != "$supported_version".* ]]; then
  echo "error: the Go version is $version, expected $supported_version.x; see docs/testing/virtual-time.md" >&2
  exit 1
fi
runtime_directory=$(go env GOROOT)/src/runtime
overlay_directory=$(mktemp -d)
trap 'rm -rf "$overlay_directory"' EXIT

# insert_line FILE PATTERN TEXT inserts TEXT after the only line of FILE that matches PATTERN.
insert_line() {
  local copy=$overlay_directory/$1 match_count
  [[ -f $copy ]] || install -m 644 "$runtime_directory/$1" "$copy"
  match_count=$(grep -cE "$2" "$copy" || true)
  if ((match_count != 1)); then
    echo "error: runtime/$1 of $version has $match_count matches of '$2', expected 1" >&2
    exit 1
  fi
  sed -Ei "/$2/a $3" "$copy"
}

cp "$(dirname "$0")/virtual-runtime.go.in" "$overlay_directory/virtualtime.go"
# A goroutine has an owner, which it inherits from its parent or from the creator of its timer.
insert_line runtime2.go '^\svalgrindStackID ' 'virtual virtualState'
insert_line proc.go 'newg\.bubble = ' 'newg.virtual = virtualState{owner: callergp.virtual.owner}'
insert_line time.go '^\sisFake ' 'virtualOwner unsafe.Pointer'
insert_line time.go '^\st := new\(timeTimer' 't.virtualOwner = getg().virtual.owner'
insert_line time.go 'gp\.bubble = bubble' 'gp.virtual.owner = t.virtualOwner'
# The timers of one quantum expire together, so their goroutines run in parallel.
insert_line synctest.go 'bubble\.now = next' 'bubble.now = roundUpToQuantum(next)'

replacements=
for path in "$overlay_directory"/*.go; do
  replacements+="${replacements:+,}\"$runtime_directory/${path##*/}\":\"$path\""
done
echo "{\"Replace\":{$replacements}}" >"$overlay_directory/overlay.json"
go "$subcommand" -overlay "$overlay_directory/overlay.json" -tags virtualtime "${@:2}"
