"use strict";
// Loads and calls a handler in any of AWS Lambda's forms.

const { statSync } = require("node:fs");
const path = require("node:path");
const { Stream } = require("node:stream");
const { pathToFileURL } = require("node:url");
const { isCompiling, recordEarlierWork, waitForCallbacks } = require("./background_work.js");
const { runInExecution } = require("./executions.js");
const { parsePayload } = require("./payload.js");

/** @typedef {import("./types").Handler} Handler */

const EXTENSIONS = [".js", ".mjs", ".cjs"];
const {
  AWS_LAMBDA_FUNCTION_NAME: functionName = "",
  AWS_LAMBDA_FUNCTION_VERSION: functionVersion = "",
  AWS_LAMBDA_FUNCTION_MEMORY_SIZE: memoryLimitInMB = "",
} = process.env;
let hasTraceHeader = false;

/** @type {(() => void) | undefined} */
let handleEmptyEventLoop;
// The immediate keeps the event loop alive until the runtime waits for the host again.
process.on("beforeExit", () => {
  // This event occurs again after the timer.
  if (isCompiling()) return void setTimeout(() => {});
  if (handleEmptyEventLoop) setImmediate(handleEmptyEventLoop);
  handleEmptyEventLoop = undefined;
});

/** @param {string} modulePath */
async function loadModule(modulePath) {
  const candidates = EXTENSIONS.map((extension) => path.resolve(modulePath + extension));
  const file = candidates.find((file) => statSync(file, { throwIfNoEntry: false })?.isFile());
  if (!file) throw new Error(`the handler's module is none of ${candidates.join(", ")}`);
  try {
    // Unlike `import`, this starts no threads, which every worker would have to create.
    return require(file);
  } catch (error) {
    const { code } = Object(error);
    if (code !== "ERR_REQUIRE_ESM" && code !== "ERR_REQUIRE_ASYNC_MODULE") throw error;
    return import(pathToFileURL(file).href);
  }
}

/**
 * @param {string} handlerName Such as `index.handler` or `src/app.routes.create`.
 * @returns {Promise<Handler>}
 */
async function loadHandler(handlerName) {
  const [moduleName, ...propertyNames] = path.basename(handlerName).split(".");
  const namespace = await loadModule(path.join(path.dirname(handlerName), moduleName));
  const handler = propertyNames.reduce((value, name) => value?.[name], namespace);
  if (typeof handler !== "function") {
    throw new TypeError(`the handler ${handlerName} has type ${typeof handler}, expected function`);
  }
  return handler;
}

/**
 * Tells from its source what `handler` does with its callback and those of its context. A wrapper
 * passes the callback on after the context, whether or not the wrapped handler takes it.
 * @param {Handler} handler
 */
function classifyCallbackUse(handler) {
  const source = Function.prototype.toString.call(handler);
  const secondName = source.match(/^[\w\s$]*\([^,()]+,\s*(\w+)/)?.[1];
  if (secondName && new RegExp(`\\b${secondName}\\.(done|fail|succeed)\\b`).test(source))
    return "used";
  if (handler.length === 0 && /^[\w\s$]*\(\s*\.\.\./.test(source)) return "forwarded";
  if (handler.length < 3) return "unused";
  const [, contextName, name] = source.match(/^[\w\s$]*\([^,()]+,\s*(\w+),\s*(\w+),?\s*\)/) ?? [];
  if (!name || /\barguments\b/.test(source)) return "forwarded";
  const parts = source.split(new RegExp(`\\b${contextName},\\s*${name}\\b`));
  if (parts.some((part) => new RegExp(`\\b${name}\\b`).test(part))) return "used";
  return parts.length > 2 ? "forwarded" : "unused";
}

/**
 * Returns whether `value` is a server, a request or a timer, which a handler returns by accident.
 * @param {unknown} value
 */
function isHandle(value) {
  return value instanceof Stream || typeof Object(value).unref === "function";
}

/**
 * The first result wins, whether it comes from the callback, the context or the promise. A return
 * value is the result only if no pending work can still deliver another one.
 * @param {Handler} handler
 * @param {import("./connection.js").Response} request
 * @returns {Promise<unknown>}
 */
function callHandler(handler, { headers, body }) {
  const traceHeader = headers.get("lambda-runtime-trace-id");
  if (traceHeader) process.env._X_AMZN_TRACE_ID = traceHeader;
  else if (hasTraceHeader) delete process.env._X_AMZN_TRACE_ID;
  hasTraceHeader = Boolean(traceHeader);
  recordEarlierWork();
  let isSettled = false;
  return new Promise((resolveOutcome, reject) => {
    /** @param {unknown} result */
    const resolve = (result) => {
      isSettled = true;
      resolveOutcome(result);
    };
    let hasResult = false;
    /** @type {(() => void) | undefined} */
    let sendDeferredResult;
    /** @param {unknown} result */
    const succeed = (result) => {
      if (!hasResult) resolve(result);
      hasResult = true;
    };
    /** @param {unknown} error */
    const fail = (error) => {
      hasResult = true;
      isSettled = true;
      reject(error);
    };
    /** @param {unknown} result */
    const succeedAtOnce = (result) => (sendDeferredResult ? sendDeferredResult() : succeed(result));
    const deadline = Number(headers.get("lambda-runtime-deadline-ms"));
    /** @type {import("./types").Context} */
    const context = {
      requestId: headers.get("clonesafe-request-id") ?? "",
      caller: headers.get("clonesafe-caller"),
      isProbe: headers.has("clonesafe-probe"),
      traceparent: headers.get("traceparent"),
      awsRequestId: headers.get("lambda-runtime-aws-request-id") ?? "",
      invokedFunctionArn: headers.get("lambda-runtime-invoked-function-arn") ?? "",
      functionName,
      functionVersion,
      memoryLimitInMB,
      callbackWaitsForEmptyEventLoop: true,
      getRemainingTimeInMillis: () => Math.max(0, deadline - Date.now()),
      done: (error, result) => (error == null ? succeedAtOnce(result) : fail(error)),
      succeed: succeedAtOnce,
      fail,
    };
    /** @type {import("./types").Callback} */
    const callback = (error, result) => {
      if (!hasResult && error == null && context.callbackWaitsForEmptyEventLoop) {
        hasResult = true;
        sendDeferredResult = () => resolve(result);
        handleEmptyEventLoop = sendDeferredResult;
      } else if (error != null || !sendDeferredResult) {
        context.done(error, result);
      }
    };
    /** @type {(result: unknown, ignored: import("./background_work.js").IgnoredWork) => Promise<void>} */
    const succeedAfterCallbacks = (result, ignored) =>
      waitForCallbacks(ignored, () => hasResult).then(() => succeed(result), fail);
    /** @type {unknown} */
    let returnValue;
    let isPromisePending = false;
    handleEmptyEventLoop = () => {
      if (isPromisePending) fail(new Error("the handler's promise can never settle"));
      else succeed(returnValue);
    };
    try {
      const event = parsePayload(body);
      const value = runInExecution(context.awsRequestId, () => handler(event, context, callback));
      isPromisePending = typeof Object(value).then === "function";
      if (isPromisePending) {
        Promise.resolve(value).then((result) => {
          isPromisePending = false;
          // A pool's idle connections would keep the event loop from becoming empty.
          if (sendDeferredResult) {
            if (result !== undefined) return sendDeferredResult();
            return waitForCallbacks(
              { answeredSockets: true, longTimers: true },
              () => isSettled,
            ).then(sendDeferredResult, fail);
          }
          if (isHandle(result)) return;
          const use = result === undefined ? classifyCallbackUse(handler) : "unused";
          if (use === "unused") return succeed(result);
          succeedAfterCallbacks(null, { answeredSockets: true, longTimers: use === "forwarded" });
        }, fail);
      } else if (value !== undefined && !isHandle(value)) {
        returnValue = value;
        // A handler with one parameter has neither the context nor the callback.
        if (handler.length === 1) succeed(value);
        else if (handler.length < 3) {
          succeedAfterCallbacks(value, { longTimers: classifyCallbackUse(handler) !== "used" });
        }
      }
    } catch (error) {
      fail(error);
    }
  });
}

module.exports = { callHandler, loadHandler };
