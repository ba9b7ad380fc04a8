"use strict";
// `clonesafe/testing`: runs a function in the test's own process, without a cluster.

const { randomUUID } = require("node:crypto");
const { isDeepStrictEqual } = require("node:util");
const { trackBackgroundWork } = require("./background_work.js");
const { trackExecutions } = require("./executions.js");
const { callHandler, loadHandler } = require("./handler.js");
const hooks = require("./hooks.js");
const { encodeJson, encodeResponse } = require("./json.js");
const { TestHost, isValidRequestId } = require("./test_host.js");
const { checkEntryText, findErrorStatus } = require("./test_output.js");

/** @typedef {import("./testing_types").AttemptOptions} AttemptOptions */
/** @typedef {import("./testing_types").Result} Result */
/** @typedef {import("./types").Handler} Handler */

const MAX_PAYLOAD_BYTES = 6 * 1024 * 1024;
const HANDLER_TIMEOUT_MS = 5000;

/** @type {Promise<unknown>} */
let lastOperation = Promise.resolve();

trackExecutions();
trackBackgroundWork();

/**
 * A process has one generation, so one worker runs at a time.
 * @template T
 * @param {() => Promise<T>} operation
 */
function runExclusively(operation) {
  const result = lastOperation.then(operation);
  lastOperation = Promise.allSettled([result]);
  return result;
}

/**
 * @param {string} name
 * @param {unknown} value
 */
function encodeBoundedJson(name, value) {
  const json = name === "response" ? encodeResponse(value) : encodeJson(value);
  if (Buffer.byteLength(json) > MAX_PAYLOAD_BYTES) {
    throw new RangeError(`the ${name} has more than ${MAX_PAYLOAD_BYTES} bytes`);
  }
  return json;
}

/**
 * @param {Partial<Result>} members
 * @returns {Result}
 */
function createResult(members) {
  return { isCommitted: false, isReplayed: false, entries: [], messages: [], ...members };
}

class Worker {
  /** @type {Map<string, { caller?: string, event: unknown, response: unknown }>} */
  #commits = new Map();
  #commitStatuses;
  #handler;
  #host;

  /**
   * @param {Handler} handler
   * @param {InstanceType<typeof TestHost>} host
   * @param {readonly number[]} commitStatuses
   */
  constructor(handler, host, commitStatuses) {
    this.#handler = handler;
    this.#host = host;
    this.#commitStatuses = commitStatuses;
  }

  /** @type {typeof import("./testing_types").Worker.startFunction} */
  static startFunction(
    handlerName,
    { secrets = {}, functionName = "test", commitStatuses = [402] } = {},
  ) {
    return runExclusively(async () => {
      new TestHost(secrets).attachToSdk();
      const handler = await loadHandler(handlerName);
      await hooks.runBeforeCheckpointHooks();
      const host = new TestHost(secrets);
      host.attachToSdk();
      await hooks.runAfterRestoreHooks(() => {});
      // A test runner's event loop does not become empty.
      const overrides = { functionName, callbackWaitsForEmptyEventLoop: false };
      const adaptedHandler = new Proxy(handler, {
        apply: (_, __, [event, context, callback]) =>
          handler(event, Object.assign(context, overrides), callback),
      });
      return new Worker(adaptedHandler, host, commitStatuses);
    });
  }

  /** @type {import("./testing_types").Worker["invokeHandler"]} */
  invokeHandler(event, options = {}) {
    const { requestId = randomUUID(), caller, isProbe, executionCount = 1 } = options;
    return runExclusively(async () => {
      if (!isValidRequestId(requestId)) {
        throw new TypeError("requestId must have 1 to 255 visible ASCII characters");
      }
      if (!(executionCount >= 1)) {
        throw new RangeError(`executionCount is ${executionCount}, expected at least 1`);
      }
      const payload = encodeBoundedJson("event", event);
      const commit = isProbe ? undefined : this.#commits.get(requestId);
      if (commit?.caller && caller && commit.caller !== caller) {
        return createResult({ error: new Error("the request ID is committed by another caller") });
      }
      if (commit && !isDeepStrictEqual(commit.event, JSON.parse(payload))) {
        return createResult({
          error: new Error("the request ID is committed with another payload"),
        });
      }
      if (commit) {
        return createResult({
          response: structuredClone(commit.response),
          isCommitted: true,
          isReplayed: true,
        });
      }
      const runExecution = () => this.#runExecution(payload, { ...options, requestId });
      for (let index = 1; index < executionCount; index++) await runExecution();
      const result = await runExecution();
      if (result.isCommitted) {
        const response = structuredClone(result.response);
        this.#commits.set(requestId, { caller, event: JSON.parse(payload), response });
      }
      return result;
    });
  }

  /**
   * @param {string} payload
   * @param {AttemptOptions & { requestId: string }} options
   */
  async #runExecution(payload, { requestId, caller, isProbe, traceparent }) {
    const [id, staged] = [randomUUID(), createResult({})];
    const headers = new Map([
      ["clonesafe-request-id", requestId],
      ["lambda-runtime-aws-request-id", id],
      ["lambda-runtime-deadline-ms", String(Date.now() + HANDLER_TIMEOUT_MS)],
    ]);
    if (caller) headers.set("clonesafe-caller", caller);
    if (isProbe) headers.set("clonesafe-probe", "true");
    if (traceparent) headers.set("traceparent", traceparent);
    this.#host.attachToSdk();
    this.#host.execution = { id, ...staged };
    try {
      const output = await callHandler(this.#handler, { headers, body: Buffer.from(payload) });
      await hooks.waitForLateHooks();
      const response = JSON.parse(encodeBoundedJson("response", output));
      checkEntryText(staged.entries);
      const status = findErrorStatus(JSON.parse(payload), response, this.#commitStatuses);
      if (status) {
        return createResult({
          response,
          error: new Error(`HTTP status ${status} does not commit`),
        });
      }
      return createResult(isProbe ? { response } : { ...staged, response, isCommitted: true });
    } catch (error) {
      return createResult({ error });
    } finally {
      this.#host.execution = undefined;
    }
  }
}

exports.Worker = Worker;
