#!/usr/bin/env bash
# Runs the scenario files that CI leaves out and that fit one machine. The large ones need about 32 cores and 64 GiB.
# A failure leaves its history and logs in OUTPUT_DIRECTORY. DRY_RUN=1 only lists the files. Needs jq.
set -euo pipefail
if (($# < 1 || $# > 2)) || [[ ! ${2:-small} =~ ^(small|large)$ ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY [small|large]" >&2
  exit 2
fi
mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

# CI runs a scenario if one of these test files names it.
list_ci_scenarios() {
  grep -ohE '"[a-z0-9/-]+"' test/scenario/{integration,scenario}_test.go test/promises/scenarios_test.go | tr -d '"'
}

list_scenarios() {
  # The files in scenarios/pace are goals for virtual time.
  find scenarios -name '*.json' -not -path 'scenarios/pace/*' | sort | xargs jq -r --arg size "$1" '
    select(.about | startswith("For several machines") | not)
    | select((([.stake[][0]] | add) >= 70 or .tx.per_s >= 1000) == ($size == "large"))
    | input_filename | ltrimstr("scenarios/") | rtrimstr(".json")' | grep -vxFf <(list_ci_scenarios)
}

status=0
for size in ${2:-small large}; do
  names=$(list_scenarios "$size")
  if [[ -n ${DRY_RUN:-} ]]; then
    echo "$names"
    continue
  fi
  parallel_count=1
  if [[ $size == small ]]; then
    parallel_count=$((1 + $(nproc) / 4))
  fi
  go test -tags integration ./test/promises -run '^TestScenariosPass$' -v -count 1 -timeout 12h -parallel "$parallel_count" \
    -artifacts -outputdir "$output_directory" -scenarios "${names//$'\n'/,}" || status=1
done
exit "$status"
