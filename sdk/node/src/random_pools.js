"use strict";
// A long run of random bytes from initialization is either a pool, whose values would repeat in every
// worker, or a key, which must not change. It can be kept in any form, such as a string or a copy,
// so the call that draws it fails the deploy, unless a known library or an exemption accounts for it.

const crypto = require("node:crypto");
const { isMainThread } = require("node:worker_threads");
const { interceptCalls, isInitializing, registerReseeder } = require("./reseeding.js");
const { reportPool, waitForRestoreIfClosed } = require("./thread_pools.js");

/** @typedef {{ error: Error, callers: string[] }} Draw */

// Shorter arrays are ordinary keys, salts and IVs, and longer ones are data.
const MIN_POOL_LENGTH = 128;
const MAX_POOL_LENGTH = 1 << 20;
// A known library draws in the function that registers its pool, or in a callee of that function.
const CALLER_COUNT = 2;
const MAX_FRAME_COUNT = 12;

/** @type {Set<Draw>} */
const unknownDraws = new Set();
/** @type {WeakMap<ArrayBufferView, Draw>} */
const drawsByArray = new WeakMap();
/** The positions of the functions that have registered a pool. */
const poolFunctions = new Set();
const exemptArrays = new WeakSet();

/** Returns the positions of the innermost functions that belong to neither Node nor the runtime. */
function listCallers() {
  const { prepareStackTrace, stackTraceLimit } = Error;
  Error.prepareStackTrace = (_, frames) => frames;
  Error.stackTraceLimit = MAX_FRAME_COUNT;
  /** @type {NodeJS.CallSite[]} */
  const frames = Object(new Error().stack);
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  return frames
    .map((frame) =>
      [
        frame.getFileName() ?? frame.getEvalOrigin(),
        frame.getEnclosingLineNumber(),
        frame.getEnclosingColumnNumber(),
      ].join(),
    )
    .filter((position) => !position.startsWith("node:") && !position.startsWith(__dirname))
    .slice(0, CALLER_COUNT);
}

/** @returns {Error | undefined} */
function findDrawError() {
  return unknownDraws.values().next().value?.error;
}

/** @param {Draw | undefined} draw */
function acceptDraw(draw) {
  if (draw && unknownDraws.delete(draw) && !isMainThread) reportPool(findDrawError());
}

/**
 * Returns false if `array` is a possible pool that has entered the image unchecked.
 * @param {unknown} array
 */
function recordArray(array) {
  if (!isInitializing() || !ArrayBuffer.isView(array) || exemptArrays.has(array)) return true;
  if (array.byteLength < MIN_POOL_LENGTH || array.byteLength > MAX_POOL_LENGTH) return true;
  const callers = listCallers();
  if (!drawsByArray.has(array) && !callers.some((caller) => poolFunctions.has(caller))) {
    const error = new Error(
      `initialization draws ${array.byteLength} random bytes, which would be the same in every ` +
        "worker. If they are a pool for IDs or nonces, make the call below in an after-restore " +
        "hook. If they are temporary or all workers must share them, pass the array to " +
        "exemptFromReseeding",
    );
    const draw = { error, callers };
    drawsByArray.set(array, draw);
    if (unknownDraws.add(draw).size === 1 && !isMainThread) reportPool(error);
  }
  return isMainThread || !waitForRestoreIfClosed();
}

/**
 * Registers a reseeder that discards the bytes that the calling function draws.
 * @type {typeof registerReseeder}
 */
function registerPoolReseeder(reseeder, owner) {
  if (!isInitializing()) return;
  const [caller] = listCallers();
  poolFunctions.add(caller);
  for (const draw of unknownDraws) if (draw.callers.includes(caller)) acceptDraw(draw);
  registerReseeder(reseeder, owner);
}

function refuseUnknownPools() {
  const error = findDrawError();
  if (error) throw error;
}

/**
 * @template {ArrayBufferView} T
 * @param {T} bytes
 */
function exemptFromReseeding(bytes) {
  exemptArrays.add(bytes);
  acceptDraw(drawsByArray.get(bytes));
  return bytes;
}

function trackRandomPools() {
  /** @type {Parameters<typeof interceptCalls>[2]} */
  const recordResult = (original, receiver, args) => {
    const callOriginal = () => Reflect.apply(original, receiver, args);
    if (!isInitializing()) return callOriginal();
    const callback = args.at(-1);
    if (typeof callback !== "function") {
      const array = callOriginal();
      return recordArray(array) ? array : callOriginal();
    }
    const recordAndCall = (/** @type {unknown} */ error, /** @type {unknown} */ array) =>
      recordArray(array) ? callback(error, array) : callOriginal();
    return Reflect.apply(original, receiver, [...args.slice(0, -1), recordAndCall]);
  };
  for (const name of ["randomBytes", "randomFill", "randomFillSync"]) {
    interceptCalls(crypto, name, recordResult);
  }
  interceptCalls(Object.getPrototypeOf(crypto.webcrypto), "getRandomValues", recordResult);
}

module.exports = {
  exemptFromReseeding,
  refuseUnknownPools,
  registerPoolReseeder,
  trackRandomPools,
};
