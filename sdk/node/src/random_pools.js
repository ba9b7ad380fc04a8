"use strict";
// A long array of random bytes in the image is either a pool, whose values would repeat in every
// worker, or a key, which must not change. The runtime cannot tell which, so it fails the deploy.

const crypto = require("node:crypto");
const { interceptCalls, isInitializing } = require("./reseeding.js");

// Shorter arrays are ordinary keys, salts and IVs, and longer ones are data.
const MIN_POOL_LENGTH = 128;
const MAX_POOL_LENGTH = 1 << 20;

/** @type {WeakRef<NodeJS.ArrayBufferView>[]} */
const references = [];
/**
 * The digest of each array's random content, and an error with the stack of the call that filled it.
 * @type {WeakMap<ArrayBufferView, { digest: string, error: Error }>}
 */
const records = new WeakMap();
const exemptArrays = new WeakSet();

/** @param {NodeJS.ArrayBufferView} array */
function computeDigest(array) {
  return crypto.createHash("sha256").update(array).digest("hex");
}

/** @param {unknown} value */
function recordArray(value) {
  if (!isInitializing() || !ArrayBuffer.isView(value)) return value;
  const array = /** @type {NodeJS.ArrayBufferView} */ (value);
  if (array.byteLength < MIN_POOL_LENGTH || array.byteLength > MAX_POOL_LENGTH) return value;
  if (!records.has(array)) references.push(new WeakRef(array));
  const error = new Error(
    `initialization keeps ${array.byteLength} random bytes, which would be the same in every ` +
      "worker. If they are a pool for IDs or nonces, make the call below in an after-restore " +
      "hook. If all workers must share them, pass the array to exemptFromReseeding",
  );
  records.set(array, { digest: computeDigest(array), error });
  return value;
}

/** Must follow the reseeders, which discard the pools of known libraries, and a collection. */
function refuseUnknownPools() {
  for (const reference of references.splice(0)) {
    const array = reference.deref();
    if (!array || exemptArrays.has(array)) continue;
    const record = records.get(array);
    if (record?.digest === computeDigest(array)) throw record.error;
  }
}

/**
 * @template {ArrayBufferView} T
 * @param {T} bytes
 */
function exemptFromReseeding(bytes) {
  exemptArrays.add(bytes);
  return bytes;
}

function trackRandomPools() {
  /** @type {Parameters<typeof interceptCalls>[2]} */
  const recordResult = (original, receiver, args) => {
    const callback = args.at(-1);
    if (isInitializing() && typeof callback === "function") {
      args[args.length - 1] = (/** @type {unknown} */ error, /** @type {unknown} */ array) =>
        callback(error, recordArray(array));
    }
    return recordArray(Reflect.apply(original, receiver, args));
  };
  for (const name of ["randomBytes", "randomFill", "randomFillSync"]) {
    interceptCalls(crypto, name, recordResult);
  }
  interceptCalls(Object.getPrototypeOf(crypto.webcrypto), "getRandomValues", recordResult);
}

module.exports = { exemptFromReseeding, refuseUnknownPools, trackRandomPools };
