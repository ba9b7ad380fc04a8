"use strict";
// Finds the timers and I/O that outlive a handler. They can still deliver its result, and their SQL
// would join the next request.

const { createHook } = require("node:async_hooks");
const { Socket } = require("node:net");
const { setImmediate: waitForImmediate, setTimeout: sleep } = require("node:timers/promises");
const { isOwnedByLatestExecution } = require("./executions.js");

/** Without SQL, only the running execution's own work is recorded. */
const HAS_SQL = Boolean(process.env._CLONESAFE_SQL);
const COMPLETION_TIMEOUT_SECONDS = 1;
const POLL_INTERVAL_MS = 2;
const MIN_PRUNE_SIZE = 1024;
const SQL_PORT = 5432;
// Their timers close idle connections.
const POOL_PATH = /\/node_modules\/(generic-pool|pg-pool|postgres|sequelize-pool|tarn)\//;
const OWN_PATH = /\/var\/task\/(?!node_modules\/)/;

/**
 * The private fields of Node's timers and cryptographic jobs.
 * @typedef {object} Resource
 * @property {boolean} [_destroyed]
 * @property {number} [_idleTimeout]
 * @property {number | null} [_repeat]
 * @property {() => boolean} [hasRef]
 * @property {Function} [ondone] Only an asynchronous job has this callback.
 */

/** @type {Map<number, { resource: Resource, origin?: { stack?: string } }>} */
const resources = new Map();
let pruneSize = MIN_PRUNE_SIZE;

function pruneResources() {
  for (const [id, { resource, origin }] of resources) {
    if (origin ? resource._destroyed : !resource.ondone) resources.delete(id);
  }
  pruneSize = Math.max(MIN_PRUNE_SIZE, 2 * resources.size);
}

/**
 * @param {number} id
 * @param {string} type
 * @param {number} _triggerId
 * @param {Resource} resource
 */
function recordResource(id, type, _triggerId, resource) {
  const isTimer = type === "Timeout" || type === "Immediate";
  if (!isTimer && !type.endsWith("REQUEST")) return;
  if (!HAS_SQL && !isOwnedByLatestExecution()) return;
  if (resources.size >= pruneSize) pruneResources();
  const origin = isTimer ? {} : undefined;
  // No pool closes its connections from an immediate.
  if (origin && (HAS_SQL || type === "Timeout")) Error.captureStackTrace(origin, recordResource);
  resources.set(id, { resource, origin });
}

/** @typedef {{ remotePort?: number, bytesWritten?: number, _httpMessage?: object }} Handle */

/** @returns {Handle[]} */
function listReferencedHandles() {
  return Reflect.get(process, "_getActiveHandles")();
}

/** Returns the requests and the referenced handles, apart from connections for SQL. */
function listPendingIo() {
  // The host itself sees whether those have a statement in progress.
  const otherHandles = listReferencedHandles().filter((handle) => handle.remotePort !== SQL_PORT);
  return [...Reflect.get(process, "_getActiveRequests")(), ...otherHandles];
}

/**
 * Returns a key for each piece of unfinished work.
 * @param {(timer: Resource) => boolean} includesTimer
 */
function listWork(includesTimer = () => true) {
  pruneResources();
  const work = new Set(listPendingIo());
  const timerCounts = new Map();
  for (const { resource, origin } of resources.values()) {
    if (!origin) {
      work.add(resource);
      continue;
    }
    if (!includesTimer(resource)) continue;
    const frames = String(origin.stack).split("\n");
    const caller = frames[frames.findLastIndex((frame) => frame.includes("node:timers")) + 1];
    if (resource.hasRef?.() ? !POOL_PATH.test(caller) : OWN_PATH.test(caller)) {
      // A periodic callback can have a new timer for each period.
      timerCounts.set(caller, (timerCounts.get(caller) ?? 0) + 1);
      work.add(`timer ${timerCounts.get(caller)} ${caller?.trim()}`);
    }
  }
  return work;
}

let earlierWork = new Set();
/** @type {Map<Handle, number | undefined>} */
let earlierWriteCounts = new Map();
/**
 * The number of bytes that each socket had written when it last received data.
 * @type {WeakMap<object, number | undefined>}
 */
const answeredWriteCounts = new WeakMap();

/** Records each timer, cryptographic job and read from now on. */
function trackBackgroundWork() {
  createHook({
    init: recordResource,
    after(id) {
      if (resources.get(id)?.resource.ondone) resources.delete(id);
    },
  }).enable();
  const pushData = Socket.prototype.push;
  /** @type {typeof pushData} */
  Socket.prototype.push = function recordRead(chunk, encoding) {
    answeredWriteCounts.set(this, this.bytesWritten);
    return pushData.call(this, chunk, encoding);
  };
}

function recordEarlierWork() {
  if (!HAS_SQL) resources.clear();
  earlierWork = listWork();
  earlierWriteCounts = new Map(listReferencedHandles().map((item) => [item, item.bytesWritten]));
}

/** Returns whether all later work has finished. Its SQL is read-only meanwhile. */
async function waitForNewWork() {
  const deadline = process.uptime() + COMPLETION_TIMEOUT_SECONDS;
  // Pending microtasks can still start work.
  await waitForImmediate();
  for (;;) {
    const key = [...listWork()].find((key) => !earlierWork.has(key));
    if (!key) return true;
    if (process.uptime() > deadline) {
      const name = typeof key === "string" ? key : key.constructor.name;
      console.error(`The worker terminates, because this has outlived its handler: ${name}`);
      return false;
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * What cannot deliver a result.
 * @typedef {object} IgnoredWork
 * @property {boolean} [answeredSockets] Those that have received data since their last write.
 * @property {boolean} [longTimers] Periodic ones, and those of more than a second.
 */

/**
 * An HTTP client's socket is referenced until the end of its response. That of `fetch` has a parser.
 * @param {Handle} handle
 */
function isAnsweredSocket(handle) {
  const symbols = Object.getOwnPropertySymbols(handle);
  const isHttp = handle._httpMessage || symbols.some(({ description }) => description === "parser");
  return !isHttp && (answeredWriteCounts.get(handle) ?? -1) === handle.bytesWritten;
}

/**
 * Returns whether work that has started since `recordEarlierWork` can still run a callback.
 * @param {IgnoredWork} ignored
 */
function hasPendingCallback(ignored) {
  const includesTimer = (/** @type {Resource} */ timer) => {
    const isLong = timer._repeat || (timer._idleTimeout ?? 0) > COMPLETION_TIMEOUT_SECONDS * 1000;
    return Boolean(timer.hasRef?.()) && !(ignored.longTimers && isLong);
  };
  const work = new Set([...listWork(includesTimer)].filter((key) => !earlierWork.has(key)));
  for (const handle of listReferencedHandles()) {
    if (!earlierWriteCounts.has(handle) || earlierWriteCounts.get(handle) !== handle.bytesWritten) {
      work.add(handle);
    }
    if (ignored.answeredSockets && isAnsweredSocket(handle)) work.delete(handle);
  }
  work.delete(process.stdout);
  work.delete(process.stderr);
  return work.size > 0;
}

/**
 * Resolves once `hasPendingCallback` is false, or `isFinished` is true.
 * @param {IgnoredWork} ignored
 * @param {() => boolean} isFinished
 */
async function waitForCallbacks(ignored, isFinished) {
  await waitForImmediate();
  while (!isFinished() && hasPendingCallback(ignored)) {
    await sleep(POLL_INTERVAL_MS, undefined, { ref: false });
    // A socket is absent from the lists between its last read and its `close` event.
    await waitForImmediate();
  }
}

module.exports = {
  HAS_SQL,
  recordEarlierWork,
  trackBackgroundWork,
  waitForCallbacks,
  waitForNewWork,
};
