"use strict";
// A long array of random bytes in the image is either a pool, whose values would repeat in every
// worker, or a key, which must not change. The runtime cannot tell which, so it fails the deploy.

const crypto = require("node:crypto");
const { isAnyArrayBuffer } = require("node:util/types");
const { runInNewContext } = require("node:vm");
const { isMainThread } = require("node:worker_threads");
const { interceptCalls, isInitializing, runReseeders } = require("./reseeding.js");
const { answerCheckRequests, reportPool, waitForRestoreIfClosed } = require("./thread_pools.js");

// Shorter arrays are ordinary keys, salts and IVs, and longer ones are data.
const MIN_POOL_LENGTH = 128;
const MAX_POOL_LENGTH = 1 << 20;

/** @typedef {NodeJS.ArrayBufferView | ArrayBufferLike} Bytes */

/** @type {Set<WeakRef<Bytes>>} */
const references = new Set();
/**
 * The digest of each array's random content, and an error with the stack of the call that filled it.
 * @type {WeakMap<Bytes, { digest: string, error: Error }>}
 */
const records = new WeakMap();
const exemptArrays = new WeakSet();
let hasOpenReport = false;

/** @param {Bytes} array */
function computeDigest(array) {
  const view = ArrayBuffer.isView(array) ? array : new Uint8Array(array);
  return crypto.createHash("sha256").update(view).digest("hex");
}

/**
 * Another view can keep the bytes of a whole buffer. A buffer that has other content too, such as
 * the shared one of `Buffer.allocUnsafe`, outlives its views anyway.
 * @param {Bytes} bytes
 */
function findOwner(bytes) {
  const isWhole = ArrayBuffer.isView(bytes) && bytes.byteLength === bytes.buffer.byteLength;
  return isWhole ? bytes.buffer : bytes;
}

/**
 * Returns false if `value` is a possible pool that has entered the image unchecked.
 * @param {unknown} value
 */
function recordArray(value) {
  if (!isInitializing() || !(ArrayBuffer.isView(value) || isAnyArrayBuffer(value))) return true;
  const array = findOwner(/** @type {Bytes} */ (value));
  if (array.byteLength < MIN_POOL_LENGTH || array.byteLength > MAX_POOL_LENGTH) return true;
  if (!records.has(array)) references.add(new WeakRef(array));
  const error = new Error(
    `initialization keeps ${array.byteLength} random bytes, which would be the same in every ` +
      "worker. If they are a pool for IDs or nonces, make the call below in an after-restore " +
      "hook. If all workers must share them, pass the array to exemptFromReseeding",
  );
  records.set(array, { digest: computeDigest(array), error });
  if (isMainThread) return true;
  if (!hasOpenReport) {
    answerCheckRequests(() => checkThreadPools(true));
    updateReport(error);
  }
  return !waitForRestoreIfClosed();
}

/** Returns the error of the first array that is reachable, unchanged and not exempt. */
function findUnknownPool() {
  for (const reference of references) {
    const array = reference.deref();
    // A transferred buffer has no bytes left.
    if (array?.byteLength && !exemptArrays.has(array)) {
      const record = records.get(array);
      if (record?.digest === computeDigest(array)) return record.error;
      records.delete(array);
    }
    references.delete(reference);
  }
  return undefined;
}

/** Must follow the reseeders, which discard the pools of known libraries, and a collection. */
function refuseUnknownPools() {
  const error = findUnknownPool();
  references.clear();
  if (error) throw error;
}

/** @param {Error | undefined} error */
function updateReport(error, isRequested = false) {
  hasOpenReport = error !== undefined;
  reportPool(error, isRequested);
}

/** Runs in a worker thread, on request and before the thread blocks. */
function checkThreadPools(isRequested = false) {
  if (!hasOpenReport || !isInitializing()) return;
  runReseeders();
  // A `WeakRef` keeps its target until a microtask checkpoint, which this forces.
  runInNewContext("", {}, { microtaskMode: "afterEvaluate" });
  require("./v8_state.js").runCollector();
  updateReport(findUnknownPool(), isRequested);
}

/**
 * @template {ArrayBufferView} T
 * @param {T} bytes
 */
function exemptFromReseeding(bytes) {
  exemptArrays.add(bytes).add(bytes.buffer ?? bytes);
  if (hasOpenReport && isInitializing()) updateReport(findUnknownPool());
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

module.exports = { checkThreadPools, exemptFromReseeding, refuseUnknownPools, trackRandomPools };
