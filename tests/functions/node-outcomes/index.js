// Writes a row and an entry, and then ends as the request says. See tests/system/runtimes/outcomes.rs.

const { pbkdf2 } = require("node:crypto");
const { readFile } = require("node:fs");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");
const clonesafe = require("clonesafe");
const { Pool } = require("pg");

const pool = new Pool();
const insertItem = (name) => pool.query("INSERT INTO items VALUES ($1)", [name]);
const events = [];

let wakeWork;
const wakeup = new Promise((resolve) => {
  wakeWork = resolve;
});
let isAwake = false;
let leftover;

// It answers once a later request has arrived.
const server = net.createServer((socket) => wakeup.then(() => socket.end(), socket.unref()));
server.listen(8000, "127.0.0.1");

function repeatTimer() {
  setTimeout(repeatTimer, 5);
}
repeatTimer();

clonesafe.registerBeforeCheckpoint(async () => {
  await pool.query("SELECT 1");
  setImmediate(() => clonesafe.registerBeforeCheckpoint(() => events.push("late_before")));
});
clonesafe.registerAfterRestore(() => clonesafe.registerAfterRestore(() => events.push("nested")));

async function pollUntilAwake(schedule) {
  while (!isAwake) await new Promise(schedule);
}

const waiters = {
  timer: () => pollUntilAwake((resolve) => setTimeout(resolve, 5)),
  unreferenced_timer: () => pollUntilAwake((resolve) => setTimeout(resolve, 5).unref()),
  promise_timer: () => pollUntilAwake((resolve) => resolve(sleep(5))),
  immediate: () => pollUntilAwake((resolve) => setImmediate(resolve)),
  file: () => pollUntilAwake((resolve) => readFile(__filename, resolve)),
  hash: () => pollUntilAwake((resolve) => pbkdf2("", "", 10000, 8, "sha256", resolve)),
  socket: () => new Promise((resolve) => net.connect(8000, "127.0.0.1").on("close", resolve)),
};

const entries = {
  nan: [{ amount: Number.NaN }],
  text: "text",
  record: { amount: 1 },
  map: [new Map([["amount", 1]])],
  missing: [undefined],
  promise: [{ amount: Promise.resolve(1) }],
  date: [new Date("")],
};

exports.handler = async (event, context) => {
  await insertItem("request");
  clonesafe.stageEntries(context, entries[event.entries] ?? [1]);
  if (event.starts) {
    leftover = waiters[event.starts]().then(() => insertItem("leftover"));
  } else if (leftover) {
    isAwake = true;
    wakeWork();
    await leftover;
  }
  if (event.ends === "awaited") {
    const signal = AbortSignal.timeout(30000);
    await fetch(`http://${process.env.AWS_LAMBDA_RUNTIME_API}/clonesafe/v1/ping`, { signal });
    await Promise.all([sleep(20), pool.query("SELECT 1"), pool.query("SELECT 2")]);
    clearTimeout(setTimeout(insertItem, 30000));
    console.log("awaited");
  }
  if (event.ends === "late_hook") {
    clonesafe.registerBeforeCheckpoint(() => events.push("never"));
    clonesafe.registerAfterRestore(() => sleep(20).then(() => events.push("late_after")));
  }
  if (event.ends === "failed_hook")
    clonesafe.registerAfterRestore(() => sleep(20).then(JSON.parse));
  if (event.ends === "error") throw new RangeError();
  if (event.ends === "nan") return [Number.NaN];
  const generation = String(clonesafe.getIdentity().generation);
  const [id, nonce] = [clonesafe.generateId(), clonesafe.generateNonce().toString("hex")];
  return { statusCode: event.status, events, generation, id, nonce };
};
