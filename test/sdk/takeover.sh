#!/bin/bash
# Moves a running CometBFT chain with an open IBC channel to Haltsafe, as docs/operating/takeover.md describes, and
# relays transfers in both directions before and after. It also needs node and npm.
source "$(dirname "$0")/network.sh"

counterparty=4

# start_cometbft_nodes HALT_HEIGHT NODE_INDEX...
start_cometbft_nodes() {
  local index peers=
  for index in "${@:2}"; do
    start_process "app$index" minid start --home "$output_directory/app$index" --log_no_color --halt-height "$1" \
      --p2p.persistent_peers="${peers#,}"
    peers+=,$(minid comet show-node-id --home "$output_directory/app$index")@$(get_address "$index" p2p)
  done
}

run_relayer() {
  timeout 300 node "$build_directory/relay.js" "http://$(get_address 0 rpc)" "http://$(get_address $counterparty rpc)" \
    "$output_directory/user.json" "$output_directory/link.json"
}

# set_privval_address ADDRESS: applies to node 0.
set_privval_address() {
  sed -i "s|^priv_validator_laddr = .*|priv_validator_laddr = \"$1\"|" "$output_directory/app0/config/config.toml"
}

# move_key_to_signer: makes the key of node 0 a CometBFT key of the signer. The other three stay in files.
move_key_to_signer() {
  local home=$output_directory/app0
  run_admin key import validator0 --chain-id "$chain_id" --stock --format cometbft \
    --key-file "$home/config/priv_validator_key.json" --state-file "$home/data/priv_validator_state.json"
  run_admin signer attach --key validator0 --replica a --privval "tcp://$(get_address 0 abci)" \
    --rpc "http://$(get_address 0 rpc)"
  rm "$home/config/priv_validator_key.json"
  set_privval_address "tcp://$(get_address 0 abci)"
}

move_key_to_files() {
  run_admin key export validator0 --format cometbft --key-file "$output_directory/validator0.key.json" \
    --state-file "$output_directory/validator0.state.json"
  # The new chain needs a cluster that has not had the key.
  stop_processes TERM signer-{a,b,w}
  mv "$output_directory"/{signer,former-signer}
  create_signer
  set_privval_address ""
}

# execute_last_block NODE_INDEX: restarts a halted node without its key, so that it executes its last block and no more.
execute_last_block() {
  local home=$output_directory/app$1
  stop_processes KILL "app$1"
  if (($1 == 0)); then
    move_key_to_files
  else
    mv "$home/config/priv_validator_key.json" "$output_directory/validator$1.key.json"
    cp "$home/data/priv_validator_state.json" "$output_directory/validator$1.state.json"
  fi
  start_cometbft_nodes 0 "$1"
  wait_for_height "$last_height" "$1"
}

build_programs
cp "$source_directory"/{package.json,package-lock.json,relay.js} "$build_directory"
[[ -d $build_directory/node_modules ]] || run_quietly npm ci --prefix "$build_directory" --ignore-scripts --no-audit
create_genesis beta-1 read_file_key $counterparty
create_genesis "$chain_id" read_file_key "${validators[@]}"
start_cometbft_nodes 0 $counterparty
start_cometbft_nodes 0 "${validators[@]}"
wait_for_height 3 0 $counterparty
run_relayer

create_signer
last_height=$(($(get_height 0) + 40))
stop_processes TERM app0 app1 app2 app3
move_key_to_signer
start_cometbft_nodes "$last_height" "${validators[@]}"
wait_for_height "$last_height" "${validators[@]}"
for index in "${validators[@]}"; do execute_last_block "$index"; done
for index in "${validators[@]}"; do
  haltsafe genesis takeover "$output_directory/genesis$index.json" --node "http://$(get_address "$index" rpc)" \
    --height "$last_height" --headers "$output_directory/headers$index" | grep hash
  cmp "$output_directory"/genesis{0,"$index"}.json
  stop_processes TERM "app$index"
done

genesis_file=$output_directory/genesis0.json
run_admin key import "${validators[@]/#/validator}" --chain-id "$chain_id" --format cometbft \
  --key-file "$output_directory/{name}.key.json" --state-file "$output_directory/{name}.state.json"
run_admin signer pin --genesis "$genesis_file"
run_admin signer confirm-launch --genesis "$genesis_file"
create_nodes "$genesis_file"
start_time=$SECONDS
for index in "${validators[@]}"; do
  cp -r "$output_directory/headers$index" "$output_directory/node$index/config/headers"
  start_application "$index" minid
  start_node "$index"
done
wait_for_height $((last_height + 3)) "${validators[@]}"
wait_until_ready
parent_hash=$(call_rpc 0 "header?height=$((last_height + 1))" | jq -r .result.header.last_block_id.hash)
[[ $parent_hash == "$(call_rpc 0 "commit?height=$last_height" | jq -r .result.signed_header.commit.block_id.hash)" ]] ||
  fail "block $((last_height + 1)) has parent $parent_hash"
echo "ok: takeover after block $last_height, with three blocks in $((SECONDS - start_time)) s"
run_relayer
echo "ok: the IBC channel works after the takeover"

# The chain then needs the key that the signer held before, and a node that has never had the earlier data.
stop_processes KILL {app,node}{2,3}
rm -r "$output_directory"/node3/data "$output_directory"/app3/data/{application.db,snapshots}
start_application 3 minid
start_node 3
wait_for_height $(($(get_height 0) + 3)) 3
echo "ok: an empty validator has restored a snapshot, and votes"
