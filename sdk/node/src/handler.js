"use strict";
// Loads and calls a handler in any of AWS Lambda's forms.

const { statSync } = require("node:fs");
const path = require("node:path");
const { pathToFileURL } = require("node:url");
const { runInExecution } = require("./executions.js");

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
 * @param {Handler} handler
 * @param {import("./connection.js").Response} request
 * @returns {Promise<unknown>}
 */
function callHandler(handler, { headers, body }) {
  const traceHeader = headers.get("lambda-runtime-trace-id");
  if (traceHeader) process.env._X_AMZN_TRACE_ID = traceHeader;
  else if (hasTraceHeader) delete process.env._X_AMZN_TRACE_ID;
  hasTraceHeader = Boolean(traceHeader);
  return new Promise((resolve, reject) => {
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
      done: (error, result) => (error == null ? resolve(result) : reject(error)),
      succeed: resolve,
      fail: reject,
    };
    let hasCalledBack = false;
    /** @type {import("./types").Callback} */
    const callback = (error, result) => {
      if (hasCalledBack) return;
      hasCalledBack = true;
      const isCurrent = handleEmptyEventLoop === finishWithoutResult;
      if (isCurrent && error == null && context.callbackWaitsForEmptyEventLoop) {
        handleEmptyEventLoop = () => resolve(result);
      } else {
        context.done(error, result);
      }
    };
    /** @type {unknown} */
    let returnValue;
    const isPromise = () => typeof Object(returnValue).then === "function";
    const finishWithoutResult = () =>
      isPromise() ? reject(new Error("the handler's promise can never settle")) : resolve(null);
    handleEmptyEventLoop = finishWithoutResult;
    const event = JSON.parse(body.toString() || "{}");
    returnValue = runInExecution(context.awsRequestId, () => handler(event, context, callback));
    if (isPromise()) Promise.resolve(returnValue).then(resolve, reject);
    else if (returnValue !== undefined && handler.length < 3) resolve(returnValue);
  });
}

module.exports = { callHandler, loadHandler };
