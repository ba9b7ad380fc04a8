"use strict";
// Finds the timers and I/O that outlive a handler, whose SQL would join the next request.

const { createHook } = require("node:async_hooks");
const { setImmediate: waitForImmediate, setTimeout: sleep } = require("node:timers/promises");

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
  if (resources.size >= pruneSize) pruneResources();
  const origin = isTimer ? {} : undefined;
  if (origin) Error.captureStackTrace(origin, recordResource);
  resources.set(id, { resource, origin });
}

/** Returns the requests and the referenced handles, apart from connections for SQL. */
function listPendingIo() {
  /** @type {{ remotePort?: number }[]} */
  const handles = Reflect.get(process, "_getActiveHandles")();
  // The host itself sees whether those have a statement in progress.
  const otherHandles = handles.filter((handle) => handle.remotePort !== SQL_PORT);
  return [...Reflect.get(process, "_getActiveRequests")(), ...otherHandles];
}

/** Returns a key for each piece of unfinished work. */
function listWork() {
  pruneResources();
  const work = new Set(listPendingIo());
  const timerCounts = new Map();
  for (const { resource, origin } of resources.values()) {
    if (!origin) {
      work.add(resource);
      continue;
    }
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

/** Records each timer and cryptographic job from now on. */
function trackBackgroundWork() {
  createHook({
    init: recordResource,
    after(id) {
      if (resources.get(id)?.resource.ondone) resources.delete(id);
    },
  }).enable();
  let earlierWork = new Set();
  return {
    recordEarlierWork() {
      earlierWork = listWork();
    },
    /** Returns whether all later work has finished. Its SQL is read-only meanwhile. */
    async waitForNewWork() {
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
    },
  };
}

module.exports = { trackBackgroundWork };
