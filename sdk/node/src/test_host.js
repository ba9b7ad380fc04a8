"use strict";
// Answers the SDK's calls in a unit test, with the limits of a real host.

const { mkdtempSync, rmSync, writeFileSync } = require("node:fs");
const { tmpdir } = require("node:os");
const { HostRefusedError } = require("./errors.js");
const { runtimeState } = require("./host_calls.js");
const { readGenerationPage } = require("./identity.js");

const MAX_STAGED_BYTES = 1024 * 1024;
const MAX_DELAY_SECONDS = 90 * 86400;

let nextGeneration = BigInt(Date.now()) * 1000n;

/** @param {unknown} requestId */
function isValidRequestId(requestId) {
  return typeof requestId === "string" && /^[!-~]{1,255}$/.test(requestId);
}

/**
 * @param {string} name
 * @param {number} maxCount
 * @param {unknown[]} values
 */
function checkLimits(name, maxCount, values) {
  const byteCount = Buffer.byteLength(values.map((value) => JSON.stringify(value)).join(""));
  if (values.length > maxCount || byteCount > MAX_STAGED_BYTES) {
    const message = `one invocation can stage ${maxCount} ${name} and ${MAX_STAGED_BYTES} bytes`;
    throw new HostRefusedError(413, message);
  }
}

/** Replaces the runtime's connection for one generation. */
class TestHost {
  isIdle = true;
  /** @type {{ id: string, entries: unknown[], messages: Record<string, unknown>[] } | undefined} */
  execution;
  #generation = nextGeneration++;
  #secrets;

  /** @param {Readonly<Record<string, string>>} secrets */
  constructor(secrets) {
    this.#secrets = new Map(Object.entries(secrets));
  }

  attachToSdk() {
    if (Object.is(runtimeState.connection, this)) return;
    if (runtimeState.connection && !(runtimeState.connection instanceof TestHost)) {
      throw new Error("a test's Worker cannot run in a deployed function");
    }
    Object.assign(runtimeState, { connection: this });
    const page = Buffer.alloc(4096);
    page.writeUInt32LE(1, 4);
    page.writeBigUInt64LE(this.#generation, 8);
    page.writeUInt32LE(page.write(`w-${this.#generation.toString(16).padStart(16, "0")}`, 64), 48);
    const directory = mkdtempSync(`${tmpdir()}/clonesafe-`);
    writeFileSync(`${directory}/page`, page);
    readGenerationPage(`${directory}/page`);
    rmSync(directory, { recursive: true });
  }

  /** @param {string} path */
  callHostSync(path, body = "") {
    const [resource, name] = path.split("/").slice(3);
    if (resource === "invocation") this.#stageDocument(name, body);
    if (resource === "secrets" && !this.#secrets.has(name)) {
      throw new HostRefusedError(404, `the Worker's secrets lack ${name}`);
    }
    const document = { credential: "test", value: this.#secrets.get(name), version: 1 };
    return { body: Buffer.from(JSON.stringify(document)) };
  }

  /**
   * @param {string} executionId
   * @param {string} body An array of entries, or one message.
   */
  #stageDocument(executionId, body) {
    if (this.execution?.id !== executionId) {
      throw new HostRefusedError(409, "the context's invocation is not running");
    }
    const [{ entries, messages }, document] = [this.execution, JSON.parse(body)];
    if (Array.isArray(document)) {
      checkLimits("entries", 1000, [...entries, ...document]);
      entries.push(...document);
      return;
    }
    const { endpoint, request_id: requestId, delay_seconds: delaySeconds = 0 } = document;
    if (!isValidRequestId(requestId)) {
      throw new HostRefusedError(400, "requestId must have 1 to 255 visible ASCII characters");
    }
    const isValidName = typeof endpoint === "string" && /^[\w-]{1,64}$/.test(endpoint);
    if (!("function" in document) && (!isValidName || requestId.includes("."))) {
      const message = "endpointName must match [A-Za-z0-9_-]{1,64}, and requestId have no period";
      throw new HostRefusedError(400, message);
    }
    if (!(delaySeconds >= 0 && delaySeconds <= MAX_DELAY_SECONDS)) {
      throw new HostRefusedError(400, "delaySeconds must be from 0 to 90 days");
    }
    const payloads = [...messages, document].map((message) => message.payload);
    checkLimits("messages", 100, payloads);
    messages.push(document);
  }
}

module.exports = { TestHost, isValidRequestId };
