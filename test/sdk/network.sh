# shellcheck shell=bash
# Functions for networks of minid on loopback. Node N uses ports BASE_PORT + 10 N and up, and the signer + 90 and up.
set -euo pipefail

source_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
output_directory=$(realpath -m "${OUTPUT_DIRECTORY:-$(mktemp -d)}")
build_directory=$(realpath -m "${BUILD_DIRECTORY:-$source_directory/../../bin/sdk}")
base_port=${BASE_PORT:-21000}
PATH=$build_directory:$PATH
export HALTSAFE_PASSPHRASE_FILE=$output_directory/passphrase

chain_id=alpha-1
validators=(0 1 2 3)
keyring_flags=(--keyring-backend test --keyring-dir "$output_directory")
declare -A port_offsets=([p2p]=0 [rpc]=1 [abci]=2 [grpc]=3) process_ids=()

fail() { echo "FAIL: $*" >&2 && exit 1; }

# start_process NAME COMMAND...: runs COMMAND in a process group of its own.
start_process() {
  setsid "${@:2}" >>"$output_directory/$1.log" 2>&1 </dev/null &
  process_ids[$1]=$!
}

# stop_processes SIGNAL NAME...
stop_processes() {
  local name
  for name in "${@:2}"; do kill "-$1" -- "-${process_ids[$name]}" || true; done
  for name in "${@:2}"; do
    wait "${process_ids[$name]}" || true
    unset "process_ids[$name]"
  done
} 2>/dev/null

clean_up() {
  local exit_status=$?
  stop_processes KILL "${!process_ids[@]}"
  if ((exit_status != 0)); then
    echo "logs are in $output_directory" >&2
  elif [[ -z ${OUTPUT_DIRECTORY:-} ]]; then
    rm -rf "$output_directory"
  fi
}

# run_quietly COMMAND...: prints the output of COMMAND only if it fails.
run_quietly() {
  local output
  output=$("$@" 2>&1) || fail "$*: $output"
}

run_admin() { run_quietly haltsafe "$@" --home "$output_directory/signer/admin"; }

# get_address NODE_INDEX p2p|rpc|abci|grpc
get_address() { echo "127.0.0.1:$((base_port + 10 * $1 + port_offsets[$2]))"; }

# call_rpc NODE_INDEX PATH
call_rpc() { curl -s -m 10 "http://$(get_address "$1" rpc)/$2"; }

get_height() { call_rpc "$1" status | jq -r .result.sync_info.latest_block_height | grep '[0-9]' || echo 0; }

# wait_for_height HEIGHT NODE_INDEX...
wait_for_height() {
  local index deadline=$((SECONDS + 120))
  for index in "${@:2}"; do
    until (($(get_height "$index") >= $1)); do
      ((SECONDS < deadline)) || fail "node $index is at height $(get_height "$index"), expected $1"
      sleep 0.2
    done
  done
}

# wait_until_ready waits until every Haltsafe node knows that its height is the latest, and so answers queries.
wait_until_ready() {
  local index
  for index in "${validators[@]}"; do
    run_quietly curl -fsS --retry 30 --retry-delay 1 "http://$(get_address "$index" rpc)/readyz"
  done
}

# build_programs builds haltsafe, and any of minid and cosmovisor that the build directory lacks.
build_programs() {
  mkdir -p "$build_directory" "$output_directory"
  go -C "$source_directory/../.." build -o "$build_directory" ./cmd/haltsafe
  [[ -x $build_directory/minid ]] || go -C "$source_directory/minid" build -o "$build_directory" .
  # Its JSON library refers to private functions of the standard library.
  [[ -x $build_directory/cosmovisor ]] || go -C "$source_directory/cosmovisor" build -ldflags=-checklinkname=0 \
    -o "$build_directory" cosmossdk.io/tools/cosmovisor/cmd/cosmovisor
}

# create_application_home CHAIN_ID NODE_INDEX
create_application_home() {
  local home=$output_directory/app$2
  run_quietly minid init "validator$2" --chain-id "$1" --home "$home"
  sed -i -e "s|tcp://0.0.0.0:26656|tcp://$(get_address "$2" p2p)|" \
    -e "s|tcp://127.0.0.1:26657|tcp://$(get_address "$2" rpc)|" \
    -e 's|^pprof_laddr =.*|pprof_laddr = ""|' -e 's|^pex =.*|pex = false|' \
    -e 's|^allow_duplicate_ip =.*|allow_duplicate_ip = true|' \
    -e 's|^timeout_commit =.*|timeout_commit = "500ms"|' "$home/config/config.toml"
  sed -i -e 's|^minimum-gas-prices =.*|minimum-gas-prices = "0stake"|' \
    -e 's|^snapshot-interval =.*|snapshot-interval = 10|' \
    -e "s|localhost:9090|$(get_address "$2" grpc)|" "$home/config/app.toml"
  sed -i "s|localhost:26657|$(get_address "$2" rpc)|" "$home/config/client.toml"
}

# The next two functions take NODE_INDEX, and print a consensus public key for `genesis gentx`.
read_file_key() { minid comet show-validator --home "$output_directory/app$1"; }
generate_signer_key() {
  haltsafe key generate "validator$1" --chain-id "$chain_id" --home "$output_directory/signer/admin" |
    awk 'END { print $NF }' | jq -Rc '{"@type": "/cosmos.crypto.ed25519.PubKey", key: .}'
}

# create_genesis CHAIN_ID KEY_FUNCTION NODE_INDEX...: also funds the account of user.json.
create_genesis() {
  local index address home=$output_directory/app$3 gentx_directory=$output_directory/$1-gentxs
  mkdir "$gentx_directory"
  for index in "${@:3}"; do
    create_application_home "$1" "$index"
    address=$(minid keys add "validator$index" "${keyring_flags[@]}" --home "$home" --output json | jq -r .address)
    run_quietly minid genesis add-genesis-account "$address" 1000000000stake --home "$home"
    run_quietly minid genesis gentx "validator$index" 100000000stake "${keyring_flags[@]}" --home "$home" \
      --chain-id "$1" --ip 127.0.0.1 --pubkey "$("$2" "$index")" --output-document "$gentx_directory/$index.json"
  done
  [[ -f $output_directory/user.json ]] ||
    minid keys add user "${keyring_flags[@]}" --home "$home" --output json >"$output_directory/user.json"
  run_quietly minid genesis add-genesis-account "$(get_user_address)" 1000000000stake --home "$home"
  run_quietly minid genesis collect-gentxs --gentx-dir "$gentx_directory" --home "$home"
  jq '.app_state.gov.params += {voting_period: "8s", expedited_voting_period: "4s"} |
    .consensus.params.block.max_gas = "75000000"' "$home/config/genesis.json" >"$output_directory/$1.json"
  for index in "${@:3}"; do cp "$output_directory/$1.json" "$output_directory/app$index/config/genesis.json"; done
}

get_user_address() { jq -r .address "$output_directory/user.json"; }

start_signer_replicas() {
  local replica
  for replica in a b w; do
    start_process "signer-$replica" haltsafe signer start --home "$output_directory/signer/$replica"
  done
}

create_signer() {
  (umask 077 && head -c 24 /dev/urandom | base64 >"$HALTSAFE_PASSPHRASE_FILE")
  run_quietly haltsafe signer init --dir "$output_directory/signer" --replica "a=127.0.0.1:$((base_port + 90))" \
    --replica "b=127.0.0.1:$((base_port + 91))" --witness "w=127.0.0.1:$((base_port + 92))"
  start_signer_replicas
  run_admin signer status --wait 60s
}

# create_nodes GENESIS_FILE: creates a Haltsafe node for each validator.
create_nodes() {
  local index home seed_flags=()
  for index in "${validators[@]}"; do
    home=$output_directory/node$index
    run_quietly haltsafe node init --home "$home" --genesis "$1" "${seed_flags[@]}" \
      --p2p "$(get_address "$index" p2p)" --rpc "$(get_address "$index" rpc)" \
      --proxy-app "tcp://$(get_address "$index" abci)"
    run_admin signer credential issue "node$index" --key "validator$index" --node-home "$home"
    seed_flags+=(--seed "$(haltsafe node address --home "$home")")
  done
}

# start_application NODE_INDEX COMMAND...: COMMAND is minid, or a program that runs it.
start_application() {
  start_process "app$1" "${@:2}" start --home "$output_directory/app$1" --log_no_color --with-comet=false \
    --address "tcp://$(get_address "$1" abci)"
}

start_node() { start_process "node$1" haltsafe node start --home "$output_directory/node$1"; }

# run_client ARGUMENT...: runs a query or a transaction command against node 0.
run_client() { minid "$@" --home "$output_directory/app0" --output json; }

# send_transaction ARGUMENT...: waits until the transaction has succeeded.
send_transaction() {
  local result
  result=$(run_client tx "$@" "${keyring_flags[@]}" --chain-id "$chain_id" --gas 500000 --yes)
  [[ $(jq .code <<<"$result") != 0 ]] || result=$(run_client query wait-tx <<<"$result")
  [[ $(jq .code <<<"$result") == 0 ]] || fail "tx $*: $result"
}

trap clean_up EXIT
