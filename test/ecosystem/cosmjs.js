// Usage: node cosmjs.js RPC_URL CHAIN_ID BASE64_TRANSFER. Exits non-zero if an assertion fails.
import assert from "node:assert/strict";
import { Comet38Client, HttpBatchClient, comet38, connectComet } from "@cosmjs/tendermint-rpc";

const [url, chainId, encodedTransfer] = process.argv.slice(2);
const transfer = new Uint8Array(Buffer.from(encodedTransfer, "base64"));

function receiveEvents(stream, count) {
  const events = [];
  return new Promise((resolve, reject) =>
    stream.take(count).subscribe({ next: (event) => events.push(event), complete: () => resolve(events), error: reject }));
}

const http = await connectComet(url);
const socket = await connectComet(url.replace("http", "ws"));
assert.ok(http instanceof Comet38Client && socket instanceof Comet38Client, "version detection must choose the 0.38 dialect");

const transactionEvents = receiveEvents(socket.subscribeTx(), 1);
const [headers, blocks] = await Promise.all([receiveEvents(socket.subscribeNewBlockHeader(), 2), receiveEvents(socket.subscribeNewBlock(), 2)]);
assert.equal(headers[1].height, headers[0].height + 1);
assert.equal(blocks[1].header.height, blocks[0].header.height + 1);

const committed = await http.broadcastTxCommit({ tx: transfer });
assert.ok(comet38.broadcastTxCommitSuccess(committed));
const { height, hash } = committed;
const [event] = await transactionEvents;
assert.deepEqual([event.tx, event.hash, event.height], [transfer, hash, height]);
await assert.rejects(http.broadcastTxSync({ tx: transfer }), new RegExp(`tx already exists in cache: already committed at height ${height} `));
assert.notEqual((await http.broadcastTxSync({ tx: new Uint8Array([1, 2, 3]) })).code, 0);

for (const client of [http, socket, await Comet38Client.create(new HttpBatchClient(url))]) {
  const [status, block, results, commit, validators] = await Promise.all([
    client.status(), client.block(height), client.blockResults(height), client.commit(height), client.validatorsAll(height),
  ]);
  assert.equal(status.nodeInfo.network, chainId);
  assert.deepEqual(block.block.txs, [transfer]);
  assert.deepEqual(block.blockId.hash, commit.commit.blockId.hash);
  assert.deepEqual(results.results.map((result) => result.code), [0]);
  assert.equal(validators.total, 4);
  assert.equal((await client.block(1)).block.header.height, 1);
  assert.equal((await client.tx({ hash, prove: true })).height, height);
  assert.equal((await client.txSearchAll({ query: `tx.hash='${Buffer.from(hash).toString("hex")}'` })).totalCount, 1);
  assert.equal((await client.blockchain(1, height)).blockMetas[0].numTxs, 1);
  assert.equal((await client.genesis()).chainId, chainId);
  assert.ok((await client.abciInfo()).lastBlockHeight >= height);
  assert.equal((await client.abciQuery({ path: "/supply", data: new Uint8Array() })).code, 0);
  assert.equal((await client.numUnconfirmedTxs()).total, 0);
  await client.health();
  client.disconnect();
}
// cosmjs 0.39 reconnects a WebSocket after disconnect(), which would keep the process alive.
process.exit(0);
