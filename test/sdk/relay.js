// Relays one ICS-20 transfer in each direction between two chains.
// Usage: node relay.js RPC_URL_A RPC_URL_B KEY_FILE LINK_FILE, where KEY_FILE is the JSON output of `minid keys add`.
// The first run opens a channel and writes LINK_FILE. A later one uses that channel.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";

// The package's entry point requires sinon, which it does not declare as a dependency.
import { IbcClient } from "@confio/relayer/build/lib/ibcclient.js";
import { Link } from "@confio/relayer/build/lib/link.js";
import { DirectSecp256k1HdWallet } from "@cosmjs/proto-signing";
import { coin, GasPrice } from "@cosmjs/stargate";

const PORT_ID = "transfer";
const ORDER_UNORDERED = 1;
const TRANSFER_AMOUNT = coin(12345, "stake");
const TIMEOUT_BLOCKS = 1000;

async function connectClient(rpcUrl, wallet) {
  const [{ address }] = await wallet.getAccounts();
  return IbcClient.connectWithSigner(rpcUrl, wallet, address, {
    gasPrice: GasPrice.fromString("0.01stake"),
    broadcastPollIntervalMs: 200,
    estimatedBlockTime: 200,
    estimatedIndexerTime: 200,
  });
}

async function runStep(description, action) {
  try {
    const result = await action();
    console.log(`ok: ${description}`);
    return result;
  } catch (error) {
    console.error(`FAIL: ${description}: ${error.message}`);
    process.exit(1);
  }
}

// Changes the power of one validator, so that the next client update has a new validator set.
async function changeValidatorSet(client) {
  const { validators } = await client.query.staking.validators("BOND_STATUS_BONDED");
  const amount = coin(10_000_000, "stake");
  const result = await client.sign.delegateTokens(client.senderAddress, validators[0].operatorAddress, amount, 2);
  assert.equal(result.code, 0, result.rawLog);
  await client.waitOneBlock();
  await client.waitOneBlock();
}

// Transfers from source to destination. The relayer must find the packet and its acknowledgement by itself.
async function relayTransfer(link, source, destination) {
  const direction = `${source.client.chainId} to ${destination.client.chainId}`;
  const receiver = destination.client.senderAddress;
  const denomTrace = `${PORT_ID}/${destination.channelId}/${TRANSFER_AMOUNT.denom}`;
  const voucherDenom = `ibc/${createHash("sha256").update(denomTrace).digest("hex").toUpperCase()}`;
  const queryBalance = async () => Number((await destination.client.query.bank.balance(receiver, voucherDenom)).amount);
  const expectedBalance = (await queryBalance()) + Number(TRANSFER_AMOUNT.amount);
  await runStep(`send a transfer from ${direction}`, async () => {
    const timeoutHeight = await destination.client.timeoutHeight(TIMEOUT_BLOCKS);
    await source.client.transferTokens(PORT_ID, source.channelId, TRANSFER_AMOUNT, receiver, timeoutHeight);
    await source.client.waitForIndexer();
  });
  await runStep(`relay the packet and its acknowledgement, ${direction}`, () => link.checkAndRelayPacketsAndAcks({}));
  await runStep(`verify the voucher balance and the acknowledgement, ${direction}`, async () => {
    assert.equal(await queryBalance(), expectedBalance);
    // The packet was received and thus cannot time out, so only MsgAcknowledgement deletes its commitment.
    const { commitments } = await source.client.query.ibc.channel.packetCommitments(PORT_ID, source.channelId);
    assert.equal(commitments.length, 0, `${source.channelId} has ${commitments.length} packet commitments, expected 0`);
  });
}

const [rpcUrlA, rpcUrlB, keyFile, linkFile] = process.argv.slice(2);
const wallet = await DirectSecp256k1HdWallet.fromMnemonic(JSON.parse(readFileSync(keyFile, "utf8")).mnemonic);
const [clientA, clientB] = await runStep("connect to both chains", () =>
  Promise.all([connectClient(rpcUrlA, wallet), connectClient(rpcUrlB, wallet)]),
);
if (!existsSync(linkFile)) {
  await runStep("create the light clients, a connection and a channel", async () => {
    const created = await Link.createWithNewConnections(clientA, clientB);
    const { src, dest } = await created.createChannel("A", PORT_ID, PORT_ID, ORDER_UNORDERED, "ics20-1");
    const connectionIds = [created.endA.connectionID, created.endB.connectionID];
    writeFileSync(linkFile, JSON.stringify({ connectionIds, channelIds: [src.channelId, dest.channelId] }));
  });
}
const { connectionIds, channelIds } = JSON.parse(readFileSync(linkFile, "utf8"));
const link = await runStep("compare both light clients with their chains", () =>
  Link.createWithExistingConnections(clientA, clientB, ...connectionIds),
);
await runStep(`change the validator set of ${clientA.chainId}`, () => changeValidatorSet(clientA));
const endpointA = { client: clientA, channelId: channelIds[0] };
const endpointB = { client: clientB, channelId: channelIds[1] };
await relayTransfer(link, endpointA, endpointB);
await relayTransfer(link, endpointB, endpointA);
