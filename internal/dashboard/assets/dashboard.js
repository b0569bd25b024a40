// Polls the node's RPC and renders it. Names come from other operators, so every value is
// inserted as text, never as markup.
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const GRID_BLOCK_COUNT = 60;
const CELL_CLASSES = { 1: "signed", 0: "missed", "-": "inactive" };

const getElement = (id) => document.getElementById(id);
const formatInteger = (value) => BigInt(value).toLocaleString("en-US");
// Rounding down never shows 100% for less.
const formatShare = (part, total) => `${(Number((BigInt(part) * 1000n) / BigInt(total)) / 10).toFixed(1)}%`;
const getName = (validator) => validator.name || validator.address.slice(0, 12);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function formatSeconds(seconds) {
  if (seconds < 60) return `${seconds.toFixed(1)} s`;
  return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
}

function setTexts(texts) {
  for (const [id, text] of Object.entries(texts)) {
    // An unchanged text node keeps the user's selection.
    if (getElement(id).textContent !== text) getElement(id).textContent = text;
  }
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// callBatch returns one JSON-RPC response per method, in order.
async function callBatch(calls) {
  const response = await fetch("../", {
    method: "POST",
    body: JSON.stringify(Object.entries(calls).map(([method, params], id) => ({ jsonrpc: "2.0", id, method, params }))),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  const error = body.error ?? body[0].error;
  if (error) throw new Error(error.data);
  return body;
}

function renderState(state, title, detail) {
  document.body.dataset.state = state;
  document.title = `${title} · Haltsafe`;
  setTexts({ state: title, "state-detail": detail });
}

function renderSummary({ node_info: node, sync_info: sync, haltsafe_version: version, liveness }) {
  const hasQuorum = BigInt(liveness.reachable_power) >= BigInt(liveness.quorum_power);
  if (sync.catching_up) {
    renderState("catching-up", "Catching up", "This node is behind the chain and votes once it has caught up.");
  } else if (!liveness.halted) {
    renderState("live", "Live", "Blocks are committing.");
  } else {
    renderState("halted", `Halted at height ${formatInteger(liveness.height)}`, hasQuorum
      ? "Enough power is reachable, but it is not voting. Run haltsafe signer status."
      : "Too little voting power is reachable. Commits resume by themselves when it returns.");
  }
  setTexts({
    "chain-id": node.network, moniker: node.moniker || node.id.slice(0, 12), version,
    height: formatInteger(liveness.height), round: String(liveness.round),
    "commit-age": `${formatSeconds(liveness.seconds_since_commit)} ago`,
  });
}

// renderRates averages over blockMetas, which are newest first.
function renderRates(blockMetas, isHalted) {
  const getSeconds = (meta) => Date.parse(meta.header.time) / 1000;
  const seconds = blockMetas.length < 2 || isHalted ? 0 : getSeconds(blockMetas[0]) - getSeconds(blockMetas.at(-1));
  const transactionCount = blockMetas.slice(0, -1).reduce((sum, meta) => sum + Number(meta.num_txs), 0);
  setTexts({
    "block-interval": seconds > 0 ? `${(seconds / (blockMetas.length - 1)).toFixed(2)} s` : "–",
    "transaction-rate": seconds > 0 ? formatInteger(Math.round(transactionCount / seconds)) : "–",
  });
}

function renderPower({ reachable_power: reachable, total_power: total, quorum_power: quorum, validator_count: count, missing }) {
  const margin = BigInt(reachable) - BigInt(quorum);
  const percent = (100 * Number(reachable)) / Number(total);
  getElement("power").classList.toggle("below-quorum", margin < 0n);
  getElement("power-fill").style.width = `${percent}%`;
  getElement("power-bar").ariaValueNow = percent.toFixed(1);
  setTexts({
    "power-share": formatShare(reachable, total),
    "power-total": `${formatInteger(reachable)} of ${formatInteger(total)}`,
    "power-margin": `A commit needs ${formatInteger(quorum)}: ` +
      (margin < 0n ? `${formatInteger(-margin)} more must return.` : `${formatInteger(margin)} to spare.`),
    "missing-count": `${missing.length} of ${count}`,
  });
  getElement("nobody-missing").hidden = missing.length > 0;
  missing.sort((first, second) => second.voting_power - first.voting_power || compareNames(getName(first), getName(second)));
  getElement("missing").replaceChildren(...missing.map((validator) => createElement("tr", {},
    createElement("td", {}, validator.name || "–"),
    createElement("td", { title: validator.address }, validator.address.slice(0, 12)),
    createElement("td", { className: "number" }, formatInteger(validator.voting_power)))));
}

function renderSigner(signer) {
  getElement("no-signer").hidden = Boolean(signer);
  getElement("signer").hidden = !signer;
  if (!signer) return;
  const formatLatency = (name) => (signer.latency_ms ? `${signer.latency_ms[name].toFixed(1)} ms` : "–");
  setTexts({
    "latency-p50": formatLatency("p50"), "latency-p99": formatLatency("p99"),
    refused: formatInteger(signer.refused), unanswered: formatInteger(signer.unanswered),
  });
  getElement("replicas").replaceChildren(...(signer.replicas ?? []).map(({ cluster, name, connected, state }) => createElement("li",
    { className: !connected ? "" : state === "ready" ? "ready" : "not-ready" },
    createElement("span", {}, `Replica ${cluster}/${name}`),
    createElement("span", {}, connected ? state : "unreachable"))));
}

function createKeyRow({ validator, blocks, signedCount, dueCount }, firstHeight) {
  const runs = [...blocks.matchAll(/(.)\1*/g)].map(({ 0: run, index }) => {
    const className = CELL_CLASSES[run[0]];
    const start = firstHeight + index;
    const cell = createElement("span", { className, title: `${className}: height ${start}${run.length > 1 ? ` to ${start + run.length - 1}` : ""}` });
    cell.style.width = `${(100 * run.length) / GRID_BLOCK_COUNT}%`;
    return cell;
  });
  return createElement("div", { className: signedCount < dueCount ? "key has-misses" : "key" },
    createElement("span", { title: validator.address }, getName(validator)),
    createElement("div", { className: "cells" }, ...runs),
    createElement("span", { className: "number" }, dueCount ? formatShare(signedCount, dueCount) : "–"));
}

function renderGrid({ result: history, error }) {
  if (error) {
    setTexts({ "grid-summary": `unavailable: ${error.data}`, grid: "" });
    return;
  }
  const keys = history.keys
    .map((key) => ({ ...key, signedCount: key.blocks.replace(/[^1]/g, "").length, dueCount: key.blocks.replace(/-/g, "").length }))
    .sort((first, second) => compareNames(getName(first.validator), getName(second.validator)));
  const firstHeight = Number(history.first_height);
  const [worst] = keys.filter((key) => key.dueCount).sort((first, second) => first.signedCount / first.dueCount - second.signedCount / second.dueCount);
  const scope = history.cluster_id ? `${keys.length} ${keys.length === 1 ? "key" : "keys"} of this signer cluster` : `${keys.length} validators`;
  setTexts({
    "grid-summary": !worst ? scope : `${scope} · heights ${formatInteger(firstHeight)} to ${formatInteger(firstHeight + worst.blocks.length - 1)}` +
      ` · worst key ${formatShare(worst.signedCount, worst.dueCount)}`,
  });
  getElement("grid").replaceChildren(...keys.map((key) => createKeyRow(key, firstHeight)));
}

async function refreshPage() {
  try {
    const [{ result: status }, blocks, history] = await callBatch({
      status: {}, blockchain: {}, signing_history: { blocks: GRID_BLOCK_COUNT, all: getElement("show-all").checked },
    });
    renderSummary(status);
    renderRates(blocks.result?.block_metas ?? [], status.liveness.halted);
    renderPower(status.liveness);
    renderSigner(status.signer);
    renderGrid(history);
  } catch (error) {
    renderState("disconnected", "Node unreachable", `The figures shown are stale. Retrying. (${error.message})`);
  }
}

getElement("grid").style.setProperty("--cell-width", `${100 / GRID_BLOCK_COUNT}%`);
for (;;) {
  await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
