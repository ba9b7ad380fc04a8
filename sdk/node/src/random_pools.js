"use strict";
// Libraries fetch random bytes in bulk and hand them out later. This records such arrays during
// initialization, and fills them again in each worker. It needs no name, so it covers bundled code.

const crypto = require("node:crypto");
const { interceptCalls, isInitializing, registerReseeder } = require("./reseeding.js");

const { randomFillSync } = crypto;

// Keys, salts and IVs are shorter than this, and keep their values.
const MIN_POOL_LENGTH = 128;
const MAX_POOL_LENGTH = 1 << 20;
// The part of an ObjectId that identifies the process.
const OBJECT_ID_FIELD_LENGTH = 5;

/** @type {WeakRef<NodeJS.ArrayBufferView>[]} */
let references = [];
/**
 * The digest of each pool's random content. An array with other content has been put to another use.
 * @type {WeakMap<ArrayBufferView, string>}
 */
const digests = new WeakMap();
const exemptArrays = new WeakSet();
let hasSelectedPools = false;

/** @param {NodeJS.ArrayBufferView} array */
function computeDigest(array) {
  return crypto.createHash("sha256").update(array).digest("hex");
}

/** @param {unknown} value */
function recordArray(value) {
  if (!isInitializing() || !ArrayBuffer.isView(value)) return value;
  const array = /** @type {NodeJS.ArrayBufferView} */ (value);
  const length = array.byteLength;
  if (
    length === OBJECT_ID_FIELD_LENGTH ||
    (length >= MIN_POOL_LENGTH && length <= MAX_POOL_LENGTH)
  ) {
    if (!digests.has(array)) references.push(new WeakRef(array));
    digests.set(array, computeDigest(array));
  }
  return value;
}

/** Forgets the arrays that are collected, exempt or overwritten. */
function selectPools() {
  hasSelectedPools = true;
  references = references.filter((reference) => {
    const array = reference.deref();
    return array && !exemptArrays.has(array) && digests.get(array) === computeDigest(array);
  });
}

function refillPools() {
  if (isInitializing()) return;
  // Only the main thread can do this before the checkpoint.
  if (!hasSelectedPools) selectPools();
  for (const reference of references) {
    const array = reference.deref();
    if (array) randomFillSync(array);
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
  registerReseeder(refillPools);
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

module.exports = { exemptFromReseeding, selectPools, trackRandomPools };
