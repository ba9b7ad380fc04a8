"use strict";
// Tells which execution has started the running code.
//
// `AsyncLocalStorage` would attribute each callback of a pooled connection to the execution that
// opened it. Here a socket or a compression stream belongs to its last writer instead.

const { AsyncResource, createHook, executionAsyncResource } = require("node:async_hooks");
const net = require("node:net");

const OWNER = Symbol("clonesafe.execution");
/** The owner of a resource that serves all executions. Its callbacks belong to the running one. */
const SHARED = "";
const SHARED_TYPES = new Set([
  "HTTP2SESSION",
  "HTTPINCOMINGMESSAGE",
  "MESSAGEPORT",
  "PIPESERVERWRAP",
  "PIPEWRAP",
  "TCPSERVERWRAP",
  "TCPWRAP",
  "TLSWRAP",
  "UDPWRAP",
  "WORKER",
]);

/** @typedef {{ [OWNER]?: string, handle?: { [OWNER]?: string } }} Resource */

/** @type {string | undefined} */
let latestExecutionId;
/**
 * The last exception of a microtask. Node leaves the microtask's scope before it reports that.
 * @type {{ error: unknown, isOwned: boolean } | undefined}
 */
let microtaskFailure;

function getRecordedOwnerId() {
  const resource = /** @type {Resource} */ (executionAsyncResource());
  // An HTTP agent wraps the handle of a socket that it reuses.
  return resource[OWNER] === SHARED ? (resource.handle?.[OWNER] ?? SHARED) : resource[OWNER];
}

/** Returns undefined in the runtime, and in work from initialization or a hook. */
function getOwnerId() {
  const ownerId = getRecordedOwnerId();
  return ownerId === SHARED ? latestExecutionId : ownerId;
}

/** Call this before the function's code is loaded. */
function trackExecutions() {
  createHook({
    init(_id, type, _triggerId, /** @type {Resource} */ resource) {
      resource[OWNER] = SHARED_TYPES.has(type) ? SHARED : getOwnerId();
    },
  }).enable();
  interceptWrites("_write");
  interceptWrites("_writev");
  interceptMicrotasks();
}

function interceptMicrotasks() {
  const queueCallback = globalThis.queueMicrotask;
  globalThis.queueMicrotask = function queueMicrotask(callback) {
    if (typeof callback !== "function") return queueCallback(callback);
    queueCallback(() => {
      try {
        callback();
      } catch (error) {
        microtaskFailure = { error, isOwned: isOwnedByLatestExecution() };
        throw error;
      }
    });
  };
}

/**
 * Gives the later callbacks of `handle` to the execution that has started the running code, if that
 * is known. A stream from initialization gets no owner, because one write can start the next.
 * @param {object} handle
 */
function recordWriter(handle) {
  const ownerId = getRecordedOwnerId();
  if (ownerId && Reflect.get(handle, OWNER)) Reflect.set(handle, OWNER, ownerId);
}

/** @param {string} methodName */
function interceptWrites(methodName) {
  const writeData = Reflect.get(net.Socket.prototype, methodName);
  /**
   * @this {{ _handle?: Resource }}
   * @param {unknown[]} parameters
   */
  function writeAsOwner(...parameters) {
    if (this._handle) this._handle[OWNER] = getOwnerId() ?? SHARED;
    return writeData.apply(this, parameters);
  }
  Reflect.set(net.Socket.prototype, methodName, writeAsOwner);
}

/**
 * Makes `executionId` the owner of `operation`, and of all work that it starts.
 * @template T
 * @param {string} executionId
 * @param {() => T} operation
 */
function runInExecution(executionId, operation) {
  latestExecutionId = executionId;
  const resource = Object.assign(new AsyncResource("Execution"), { [OWNER]: executionId });
  return resource.runInAsyncScope(operation);
}

function isOwnedByLatestExecution() {
  return Boolean(latestExecutionId) && getOwnerId() === latestExecutionId;
}

/** @param {unknown} error The argument of the current `uncaughtException` event. */
function isErrorOfLatestExecution(error) {
  if (microtaskFailure && Object.is(microtaskFailure.error, error)) return microtaskFailure.isOwned;
  return isOwnedByLatestExecution();
}

/**
 * Returns whether the work of an earlier execution has got the context of the latest one.
 * @param {import("./types").Context} context
 */
function isContextOfLaterExecution({ awsRequestId }) {
  return awsRequestId === latestExecutionId && (getOwnerId() ?? awsRequestId) !== awsRequestId;
}

module.exports = {
  isContextOfLaterExecution,
  isErrorOfLatestExecution,
  isOwnedByLatestExecution,
  recordWriter,
  runInExecution,
  trackExecutions,
};
