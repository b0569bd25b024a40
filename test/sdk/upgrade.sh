#!/bin/bash
# Launches four Cosmos SDK validators from an unconverted genesis file, sends consecutive sequence numbers to different
# nodes, upgrades the application with Cosmovisor, and enables vote extensions by a proposal.
source "$(dirname "$0")/network.sh"

# start_validator NODE_INDEX
start_validator() {
  start_application "$1" env DAEMON_NAME=minid "DAEMON_HOME=$output_directory/app$1" UNSAFE_SKIP_BACKUP=true \
    cosmovisor run
  start_node "$1"
}

# install_versions NODE_INDEX: only the second version has a handler for the upgrade.
install_versions() {
  local directory=$output_directory/app$1/cosmovisor
  mkdir -p "$directory"/{genesis,upgrades/v2}/bin
  ln -s "$build_directory/minid" "$directory/genesis/bin/minid"
  printf '#!/bin/sh\nMINID_UPGRADE=v2 exec %q "$@"\n' "$build_directory/minid" >"$directory/upgrades/v2/bin/minid"
  chmod +x "$directory/upgrades/v2/bin/minid"
}

# pass_proposal MESSAGE_JSON: returns once the proposal has passed.
pass_proposal() {
  local index id voter_ids=() file=$output_directory/proposal.json
  jq '{title: "t", summary: "s", deposit: "10000000stake",
    messages: [. + {authority: "cosmos10d07y265gmmuvt4z0w9aw880jnsr700j6zn9kn"}]}' <<<"$1" >"$file"
  send_transaction gov submit-proposal "$file" --from user
  id=$(run_client query gov proposals | jq -r '.proposals[-1].id')
  for index in 0 1 2; do
    send_transaction gov vote "$id" yes --from "validator$index" &
    voter_ids+=($!)
  done
  wait "${voter_ids[@]}"
  while run_client query gov proposal "$id" | grep -q VOTING_PERIOD; do sleep 0.5; done
  run_client query gov proposal "$id" | grep -q STATUS_PASSED || fail "proposal $id has not passed"
}

# send_sequences COUNT: sends each transaction to the next node as soon as the last one is accepted.
send_sequences() {
  local index=0 refused_count=0 committed_count account transaction transactions signed=$output_directory/signed.json
  local flags=("${keyring_flags[@]}" --chain-id "$chain_id" --from user)
  transaction=$(run_client tx bank send user "$(get_user_address)" 1stake "${flags[@]}" --generate-only)
  account=$(run_client query auth account "$(get_user_address)" | jq .account.value)
  for _ in $(seq "$1"); do echo "$transaction"; done >"$output_directory/unsigned.json"
  minid tx sign-batch "$output_directory/unsigned.json" "${flags[@]}" --home "$output_directory/app0" --offline \
    --account-number "$(jq -r '.account_number // 0' <<<"$account")" \
    --sequence "$(jq -r '.sequence // 0' <<<"$account")" >"$signed"
  transactions=$(while read -r transaction; do
    minid tx encode - --home "$output_directory/app0" <<<"$transaction" | base64 -d | od -An -v -tx1 | tr -d ' \n'
    echo
  done <"$signed")
  for transaction in $transactions; do
    until call_rpc $((index % 4)) "broadcast_tx_sync?tx=0x$transaction" | grep -q '"code":0'; do
      ((++refused_count < 1000)) || fail "sequence offset $index is never accepted"
    done
    index=$((index + 1))
  done
  ((refused_count == 0)) || fail "$refused_count refusals for $1 consecutive sequence numbers, expected 0"
  wait_for_height $(($(get_height 0) + 4)) 0
  committed_count=$(run_client query auth account "$(get_user_address)" |
    jq --argjson before "$account" '(.account.value.sequence | tonumber) - ($before.sequence // 0 | tonumber)')
  ((committed_count == $1)) || fail "$committed_count of $1 transactions have committed"
}

build_programs
create_signer
create_genesis "$chain_id" generate_signer_key "${validators[@]}"
genesis_file=$output_directory/$chain_id.json
create_application_home "$chain_id" 5
cp "$genesis_file" "$output_directory/app5/config/genesis.json"
start_application 5 minid
run_admin signer pin --genesis "$genesis_file" --proxy-app "tcp://$(get_address 5 abci)"
stop_processes KILL app5
create_nodes "$genesis_file"
for index in "${validators[@]}"; do
  install_versions "$index"
  start_validator "$index"
done
wait_for_height 3 "${validators[@]}"
wait_until_ready
[[ $(run_client query consensus params | jq -r .params.block.max_gas) == 75000000 ]] || fail "max_gas has changed"
echo "ok: launch from the SDK's genesis file, after $SECONDS s"

upgrade_height=$(($(get_height 0) + 20))
pass_proposal "$(jq -n --arg height "$upgrade_height" \
  '{"@type": "/cosmos.upgrade.v1beta1.MsgSoftwareUpgrade", plan: {name: "v2", height: $height}}')"
wait_for_height $((upgrade_height - 1)) 0
start_time=$SECONDS
wait_for_height $((upgrade_height + 2)) "${validators[@]}"
wait_until_ready
[[ $(run_client query upgrade applied v2 | jq -r .height) == "$upgrade_height" ]] || fail "v2 is not applied"
echo "ok: Cosmovisor upgrade, with three blocks in $((SECONDS - start_time)) s"

send_sequences 40
echo "ok: consecutive sequence numbers through four nodes"

enable_height=$(($(get_height 0) + 20))
pass_proposal "$(run_client query consensus params | jq --arg height "$enable_height" '.params | del(.version) |
  .evidence.max_age_duration = "172800s" | .abci.vote_extensions_enable_height = $height |
  . + {"@type": "/cosmos.consensus.v1.MsgUpdateParams"}')"
wait_for_height $((enable_height + 3)) "${validators[@]}"
for _ in 1 2 3; do
  stop_processes KILL "${!process_ids[@]}"
  start_signer_replicas
  for index in 0 1 2; do start_validator "$index"; done
  wait_for_height "$enable_height" 0
  wait_for_height $(($(get_height 0) + 3)) 0 1 2
done
results=$(cat "$output_directory"/app?.log | grep 'INF ValidateVoteExtensions')
! grep -v 'result=null' <<<"$results" || fail "the SDK has refused vote extensions"
echo "ok: the SDK has accepted the vote extensions of $(wc -l <<<"$results") proposals, through three crashes of all"
