"use strict";
// Finds the timers and I/O that outlive a handler. They can still deliver its result, and their SQL
// would join the next request.

const { createHook } = require("node:async_hooks");
const { Socket } = require("node:net");
const { setImmediate: waitForImmediate, setTimeout: sleep } = require("node:timers/promises");
const { isOwnedByLatestExecution, recordWriter } = require("./executions.js");
const postgres = require("./postgres_sockets.js");

/** Without SQL, only the running execution's own work is recorded. */
const HAS_SQL = Boolean(process.env._CLONESAFE_SQL);
const COMPLETION_TIMEOUT_SECONDS = 1;
const POLL_INTERVAL_MS = 2;
const MIN_PRUNE_SIZE = 1024;
const SQL_PORT = 5432;
// Their longer timers close idle connections. The others open one, or flush its writes.
const POOL_PATH = /\/node_modules\/(generic-pool|pg-pool|postgres|sequelize-pool|tarn)\//;
const MAX_POOL_WORK_DELAY_MS = 250;
const OWN_PATH = /\/var\/task\/(?!node_modules\/)/;

/**
 * The private fields of Node's timers, cryptographic jobs, threads and compression streams.
 * @typedef {object} Resource
 * @property {boolean} [_destroyed]
 * @property {number} [_idleTimeout]
 * @property {number | null} [_repeat]
 * @property {() => boolean} [hasRef]
 * @property {Function} [write]
 * @property {Function} [ondone] Only an asynchronous job has this callback.
 */

/** @type {Map<number, { resource: Resource, origin?: { stack?: string } }>} */
const resources = new Map();
let pruneSize = MIN_PRUNE_SIZE;
/**
 * Each compression stream with a job in the thread pool, and the number of its outstanding callbacks.
 * @type {Map<number, { resource: Resource, jobCount: number }>}
 */
const compressions = new Map();
/** @type {Map<number, Resource>} */
const threads = new Map();
let compilationCount = 0;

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
  if (type === "ZLIB") interceptCompression(id, resource);
  if (type === "WORKER" && isOwnedByLatestExecution()) threads.set(id, resource);
  const isTimer = type === "Timeout" || type === "Immediate";
  if (!isTimer && !type.endsWith("REQUEST")) return;
  if (!HAS_SQL && !isOwnedByLatestExecution()) return;
  if (resources.size >= pruneSize) pruneResources();
  const origin = isTimer ? {} : undefined;
  // No pool closes its connections from an immediate.
  if (origin && (HAS_SQL || type === "Timeout")) Error.captureStackTrace(origin, recordResource);
  resources.set(id, { resource, origin });
}

/**
 * @param {number} id
 * @param {Resource} resource
 */
function interceptCompression(id, resource) {
  const startJob = /** @type {Function} */ (resource.write);
  resource.write = (/** @type {unknown[]} */ ...parameters) => {
    recordWriter(resource);
    startJob.apply(resource, parameters);
    compressions.set(id, { resource, jobCount: (compressions.get(id)?.jobCount ?? 0) + 1 });
  };
}

/** @param {number} id */
function recordCallback(id) {
  if (resources.get(id)?.resource.ondone) resources.delete(id);
  // A thread's only callback reports its exit.
  threads.delete(id);
  const compression = compressions.get(id);
  if (compression && --compression.jobCount === 0) compressions.delete(id);
}

/** V8's compilations are neither asynchronous resources nor work of the event loop. */
function interceptCompilations() {
  const namespace = Reflect.get(globalThis, "WebAssembly");
  for (const name of namespace ? ["compile", "instantiate"] : []) {
    const startCompilation = namespace[name];
    namespace[name] = (/** @type {unknown[]} */ ...parameters) => {
      const result = startCompilation(...parameters);
      compilationCount++;
      return result.finally(() => compilationCount--);
    };
  }
}

function isCompiling() {
  return compilationCount > 0;
}

/** @param {{ stack?: string }} origin */
function findTimerCaller(origin) {
  const frames = String(origin.stack).split("\n");
  return frames[frames.findLastIndex((frame) => frame.includes("node:timers")) + 1];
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
  for (const { resource } of compressions.values()) work.add(resource);
  const timerCounts = new Map();
  for (const { resource, origin } of resources.values()) {
    if (!origin) {
      work.add(resource);
      continue;
    }
    if (!includesTimer(resource)) continue;
    const caller = findTimerCaller(origin);
    const isShort = !resource._repeat && (resource._idleTimeout ?? 0) <= MAX_POOL_WORK_DELAY_MS;
    if (resource.hasRef?.() ? isShort || !POOL_PATH.test(caller) : OWN_PATH.test(caller)) {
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
/**
 * The uptime of each socket's last read or write. An HTTP/2 session's socket has none.
 * @type {WeakMap<object, number>}
 */
const transferTimes = new WeakMap();
/** A destroyed socket is absent from Node's lists, although its `close` event is still to come. */
let hasDestroyedSocket = false;

/** Records each timer, job, thread, read and write from now on. */
function trackBackgroundWork() {
  createHook({ init: recordResource, after: recordCallback }).enable();
  interceptCompilations();
  const pushData = Socket.prototype.push;
  /** @type {typeof pushData} */
  Socket.prototype.push = function recordRead(chunk, encoding) {
    if (chunk === null) answeredWriteCounts.delete(this);
    else answeredWriteCounts.set(this, this.bytesWritten);
    transferTimes.set(this, process.uptime());
    if (chunk instanceof Uint8Array) postgres.findSession(this)?.recordRead(chunk);
    return pushData.call(this, chunk, encoding);
  };
  const writeData = Socket.prototype.write;
  /**
   * @this {Socket}
   * @param {unknown[]} parameters
   */
  function recordWrite(...parameters) {
    postgres.recordWrite(this, parameters[0]);
    transferTimes.set(this, process.uptime());
    return Reflect.apply(writeData, this, parameters);
  }
  Socket.prototype.write = recordWrite;
  const destroySocket = Socket.prototype._destroy;
  /** @type {typeof destroySocket} */
  Socket.prototype._destroy = function recordDestruction(error, callback) {
    hasDestroyedSocket = true;
    destroySocket.call(this, error, callback);
  };
}

function recordEarlierWork() {
  if (!HAS_SQL) resources.clear();
  threads.clear();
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
 * @property {boolean} [longTimers] Periodic ones, those of more than a second, threads, and
 *   answered sockets that have been silent for a second.
 */

/**
 * An HTTP client's socket is referenced until the end of its response. That of `fetch` has a parser.
 * Only PostgreSQL's protocol tells whether a reply is complete, or due at all.
 * @param {Socket & Handle} socket
 * @param {IgnoredWork} ignored
 */
function isIdleSocket(socket, ignored) {
  if (socket.writableEnded) return false;
  const session = postgres.findSession(socket);
  if (session) return session.isIdle;
  const transferTime = transferTimes.get(socket);
  const symbols = Object.getOwnPropertySymbols(socket);
  const hasField = (/** @type {string} */ name) =>
    symbols.some((symbol) => symbol.description === name && Reflect.get(socket, symbol));
  if (transferTime === undefined || socket._httpMessage || hasField("parser")) return false;
  if (answeredWriteCounts.get(socket) === socket.bytesWritten) {
    const isQuiet = process.uptime() - transferTime > COMPLETION_TIMEOUT_SECONDS;
    return Boolean(ignored.answeredSockets || (ignored.longTimers && isQuiet));
  }
  if (socket.writableLength > 0) return false;
  const hasReader =
    socket.listenerCount("data") + socket.listenerCount("readable") > 0 || hasField("kBufferCb");
  return !hasReader && earlierWriteCounts.has(socket);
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
    if (handle instanceof Socket && isIdleSocket(handle, ignored)) work.delete(handle);
  }
  work.delete(process.stdout);
  work.delete(process.stderr);
  const hasThread = [...threads.values()].some((thread) => thread.hasRef?.());
  // Its event comes at the end of this iteration of the event loop, and so before the next call.
  const isClosing = hasDestroyedSocket;
  hasDestroyedSocket = false;
  return work.size > 0 || isClosing || isCompiling() || (hasThread && !ignored.longTimers);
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
    // The event loop reads the sockets first.
    await waitForImmediate();
  }
}

module.exports = {
  HAS_SQL,
  isCompiling,
  recordEarlierWork,
  trackBackgroundWork,
  waitForCallbacks,
  waitForNewWork,
};
