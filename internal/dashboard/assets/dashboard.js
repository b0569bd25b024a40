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

// updateChildren changes only the DOM nodes that differ, which keeps the user's selection and focus.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (existing.cloneNode().isEqualNode(child.cloneNode())) updateChildren(existing, [...child.childNodes]);
    else existing.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const createItem = (title, detail) => createElement("li", {}, createElement("strong", {}, title), " ", detail);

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
  setTexts({ state: title, "state-detail": detail });
}

function renderSummary({ node_info: node, sync_info: sync, haltsafe_version: version, liveness, problems = [] }) {
  const hasQuorum = BigInt(liveness.reachable_power) >= BigInt(liveness.quorum_power);
  const height = formatInteger(liveness.height);
  if (sync.catching_up) {
    renderState("catching-up", "Catching up", "This node is behind the chain and votes once it has caught up.");
  } else if (!liveness.halted) {
    renderState("live", "Live", "Blocks are committing.");
  } else if (liveness.at_halt_height) {
    renderState("halted", `Stopped at halt height ${height}`, "Restart the node without halt_height to continue.");
  } else if (liveness.may_be_isolated) {
    renderState("isolated", "This node may be isolated", `It reaches too few validators to tell whether the chain is past height ${height}.`);
  } else {
    const cause = hasQuorum
      ? "Enough power is reachable, but too little of it is voting."
      : "Too little voting power is reachable. Commits resume by themselves when it returns.";
    renderState("halted", `Halted at height ${height}`, cause + (liveness.may_lack_block ? " Other nodes may hold one more block." : ""));
  }
  setTexts({
    problems: problems.join("; "),
    "chain-id": node.network, moniker: node.moniker || node.id.slice(0, 12), version,
    height: formatInteger(liveness.height), round: String(liveness.round),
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

function renderPower(liveness) {
  const { total_power: total, quorum_power: quorum, validator_count: count, not_voting: notVoting = [] } = liveness;
  const reachable = notVoting.reduce((power, validator) => power - BigInt(validator.voting_power), BigInt(liveness.reachable_power));
  const missing = [...liveness.missing, ...notVoting];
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
  updateChildren(getElement("missing"), missing.map((validator) => createElement("tr", {},
    createElement("td", {}, validator.name || "–"),
    createElement("td", { title: validator.address }, validator.address.slice(0, 12)),
    createElement("td", {}, notVoting.includes(validator) ? "signer not ready" : "unreachable"),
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
  updateChildren(getElement("replicas"), (signer.replicas ?? []).map(({ cluster, name, connected, state }) => createElement("li",
    { className: !connected ? "" : state === "ready" ? "ready" : "not-ready" },
    createElement("span", {}, `Replica ${cluster}/${name}`),
    createElement("span", {}, connected ? state.replace(/^fenced: /, "waiting for ") : "unreachable"))));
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

// renderFindings lists each cause once, with the keys that it affects.
function renderFindings(id, findings) {
  updateChildren(getElement(id), [...Map.groupBy(findings, ({ cause }) => cause)]
    .map(([cause, group]) => createItem(cause, group.map(({ name }) => name).join(", "))));
}

// renderKeys shows nothing on a node that is not current, which cannot judge the keys.
function renderKeys(history, { sync_info: sync, liveness }) {
  getElement("keys").hidden = !history?.own_key_count || sync.catching_up || liveness.may_be_isolated;
  if (getElement("keys").hidden) return;
  const keys = history.keys.filter((key) => key.own).sort((first, second) => compareNames(getName(first.validator), getName(second.validator)));
  const nodes = keys.flatMap((key) => key.nodes.map((node) => ({ ...node, key })));
  const findings = keys.filter((key) => key.problem).map((key) => ({ cause: `Not signing: ${key.problem}.`, name: getName(key.validator) }));
  for (const { key, standby, moniker, down, problem } of nodes) {
    const role = standby ? "Standby" : "Primary";
    const name = getName(key.validator) + (moniker ? ` (${moniker})` : "");
    if (down) findings.push({ cause: `${role} node down:`, name });
    else if (problem && problem !== key.problem) findings.push({ cause: `${role} node cannot vote: ${problem}.`, name });
  }
  getElement("keys").classList.toggle("failing", history.signing_key_count < history.own_key_count);
  getElement("keys").classList.toggle("degraded", findings.length > 0);
  setTexts({
    "key-count": `${history.signing_key_count} of ${history.own_key_count} keys signing`,
    "node-count": `${nodes.filter((node) => !node.down).length} of ${nodes.length} nodes running`,
  });
  renderFindings("attention", findings);
}

function renderMisses(keys) {
  const findings = keys.flatMap(({ validator, missed }) => (missed ?? []).map(({ first_height: first, last_height: last, reason }) =>
    ({ cause: `Missed ${first}${last === first ? "" : ` to ${last}`}: ${reason}.`, name: getName(validator), last })));
  findings.sort((first, second) => second.last - first.last);
  const endangered = keys.filter((key) => key.missed && key.blocks_until_jail);
  const distance = Math.min(...endangered.map((key) => key.blocks_until_jail));
  const nearest = endangered.filter((key) => Number(key.blocks_until_jail) === distance)
    .map(({ validator }) => ({ cause: `Nearest to jail, after ${formatInteger(distance)} more missed blocks:`, name: getName(validator) }));
  renderFindings("misses", [...nearest, ...findings]);
}

function renderGrid({ result: history, error }) {
  if (error) {
    setTexts({ "grid-summary": "unavailable until the node can read its recent blocks", grid: "", misses: "" });
    return;
  }
  const keys = history.keys
    .map((key) => ({ ...key, signedCount: key.blocks.replace(/[^1]/g, "").length, dueCount: key.blocks.replace(/-/g, "").length }))
    .sort((first, second) => compareNames(getName(first.validator), getName(second.validator)));
  const firstHeight = Number(history.first_height);
  const [worst] = keys.filter((key) => key.dueCount).sort((first, second) => first.signedCount / first.dueCount - second.signedCount / second.dueCount);
  const ownCount = keys.filter((key) => key.own).length;
  const scope = !history.cluster_id ? `${keys.length} validators` : `${ownCount} ${ownCount === 1 ? "key" : "keys"} of this signer cluster` +
    (keys.length > ownCount ? `, and ${keys.length - ownCount} for which no node has ever run` : "");
  setTexts({
    "grid-summary": !worst ? scope : `${scope} · heights ${formatInteger(firstHeight)} to ${formatInteger(firstHeight + worst.blocks.length - 1)}` +
      ` · worst key ${formatShare(worst.signedCount, worst.dueCount)}`,
  });
  updateChildren(getElement("grid"), keys.map((key) => createKeyRow(key, firstHeight)));
  renderMisses(keys);
}

let lastCommitTimeMs;

async function refreshPage() {
  const responses = await callBatch({
    status: {}, blockchain: {}, signing_history: { blocks: GRID_BLOCK_COUNT, all: getElement("show-all").checked },
  }).catch(() => null);
  if (responses) {
    const [{ result: status }, blocks, history] = responses;
    lastCommitTimeMs = Date.now() - 1000 * status.liveness.seconds_since_commit;
    renderKeys(history.result, status);
    renderSummary(status);
    renderRates(blocks.result?.block_metas ?? [], status.liveness.halted);
    renderPower(status.liveness);
    renderSigner(status.signer);
    renderGrid(history);
  } else {
    getElement("keys").hidden = true;
    renderState("disconnected", "Node unreachable", "The node does not answer. The figures are from its last answer. Retrying.");
  }
  if (lastCommitTimeMs) setTexts({ "commit-age": `${formatSeconds((Date.now() - lastCommitTimeMs) / 1000)} ago` });
  const headlines = getElement("keys").hidden ? ["state"] : ["key-count", "state"];
  document.title = [...headlines.map((id) => getElement(id).textContent), "Haltsafe"].join(" · ");
}

getElement("grid").style.setProperty("--cell-width", `${100 / GRID_BLOCK_COUNT}%`);
for (;;) {
  await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
