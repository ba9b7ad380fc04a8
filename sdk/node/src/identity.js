"use strict";
// The generation, and the IDs and nonces that are unique because of it. All threads share this state.

const crypto = require("node:crypto");
const fs = require("node:fs");
const { getEnvironmentData, setEnvironmentData } = require("node:worker_threads");
const { NotWorkerProcessError } = require("./errors.js");

// The page's layout is specified in docs/reference/guest-protocol.md.
const PAGE_PATH = "/dev/sysgenid";
const LAYOUT_VERSION = 1;
const PID_OFFSET = 256;
const HEADER_LENGTH = 264;
const URL_NAMESPACE = "6ba7b8119dad11d180b400c04fd430c8";
const MEMORY_KEY = "clonesafe.identity";

// Node cannot map the page, so the runtime copies its header here before any other code runs.
const memory = /** @type {SharedArrayBuffer} */ (
  getEnvironmentData(MEMORY_KEY) ?? new SharedArrayBuffer(HEADER_LENGTH + 24)
);
setEnvironmentData(MEMORY_KEY, memory);
const header = Buffer.from(memory, 0, HEADER_LENGTH);
const idCounter = new BigUint64Array(memory, HEADER_LENGTH, 1);
const nonceCounter = new BigUint64Array(memory, HEADER_LENGTH + 8, 1);
/** Its one element is 0 during initialization, and 1 in a worker. */
const restoreFlag = new Int32Array(memory, HEADER_LENGTH + 16, 1);

function readGenerationPage(path = PAGE_PATH) {
  const descriptor = fs.openSync(path, "r");
  fs.readSync(descriptor, header, 0, HEADER_LENGTH, 0);
  fs.closeSync(descriptor);
  const version = header.readUInt32LE(4);
  if (version !== LAYOUT_VERSION) {
    throw new Error(`${path} has layout version ${version}, expected ${LAYOUT_VERSION}`);
  }
}

/** Node stores the PID when a thread starts. */
function updateProcessId() {
  const value = header.readUInt32LE(PID_OFFSET);
  if (restoreFlag[0] === 1 && value !== 0) Object.defineProperty(process, "pid", { value });
}

function checkWorkerProcess() {
  if (header.readUInt32LE(4) === 0) throw new NotWorkerProcessError();
}

function getIdentity() {
  checkWorkerProcess();
  return {
    generation: header.readBigUInt64LE(8),
    workerId: header.toString("latin1", 64, 64 + header.readUInt32LE(48)),
  };
}

function generateId() {
  checkWorkerProcess();
  const id = crypto.randomFillSync(Buffer.alloc(24), 16);
  id.writeBigUInt64BE(header.readBigUInt64LE(8));
  id.writeBigUInt64BE(Atomics.add(idCounter, 0, 1n), 8);
  return id.toString("hex");
}

function generateNonce() {
  checkWorkerProcess();
  const index = Atomics.add(nonceCounter, 0, 1n);
  if (index >> 32n) throw new RangeError("this worker has used all of its 2^32 nonces");
  const nonce = Buffer.alloc(12);
  nonce.writeBigUInt64BE(header.readBigUInt64LE(8));
  nonce.writeUInt32BE(Number(index), 8);
  return nonce;
}

/**
 * @param {import("./types").Context} context
 * @param {string} label
 */
function deriveId({ functionName, requestId }, label) {
  if (![functionName, requestId, label].every((text) => typeof text === "string")) {
    throw new TypeError("deriveId takes the handler's context and a string label");
  }
  const name = `clonesafe:${functionName} ${requestId} ${label}`;
  const value = crypto.createHash("sha1").update(URL_NAMESPACE, "hex").update(name).digest();
  value.writeUInt8((value.readUInt8(6) & 0x0f) | 0x50, 6);
  value.writeUInt8((value.readUInt8(8) & 0x3f) | 0x80, 8);
  return value.toString("hex", 0, 16).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

module.exports = {
  deriveId,
  generateId,
  generateNonce,
  getIdentity,
  readGenerationPage,
  restoreFlag,
  updateProcessId,
};
