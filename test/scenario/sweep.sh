#!/usr/bin/env bash
# Runs generated scenarios, and prints one line for each. A failure leaves OUTPUT_DIRECTORY/SEED.tar.gz,
# with its scenario, report, logs and history.
set -euo pipefail
if (($# < 4)); then
  echo "usage: $0 HALTSAFE_BINARY OUTPUT_DIRECTORY FIRST_SEED LAST_SEED [PARALLEL_RUNS]" >&2
  exit 2
fi
export binary=$1 output_directory=$2
mkdir -p "$output_directory"

run_seed() {
  local seed=$1 directory status=0
  directory=$(mktemp -d)
  "$binary" scenario generate --seed "$seed" >"$directory/scenario.json"
  if "$binary" scenario run "$directory/scenario.json" --dir "$directory/run" --keep >"$directory/report.txt" 2>&1; then
    echo "seed $seed passed"
  else
    status=1
    echo "seed $seed FAILED: $(tail -n 1 "$directory/report.txt")"
    tar -czf "$output_directory/$seed.tar.gz" -C "$directory" scenario.json report.txt run/logs run/history
  fi
  rm -rf "$directory"
  return "$status"
}
export -f run_seed
seq "$3" "$4" | xargs -n 1 -P "${5:-1}" bash -c 'run_seed "$1"' sweep
