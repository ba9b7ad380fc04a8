"use strict";
// Calls, webhooks and cancellations that take effect after the request's commit.

const { stageDocument } = require("./host_calls.js");
const { generateId } = require("./identity.js");
const { encodeEntries } = require("./json.js");

/**
 * @param {import("./types").Context} context
 * @param {Record<string, unknown>} message
 */
function stageMessage(context, message) {
  stageDocument(context, "messages", encodeEntries([message]).slice(1, -1));
}

/**
 * @param {import("./types").Context} context
 * @param {Record<string, string>} target
 * @param {unknown} payload
 * @param {import("./types").MessageOptions} options
 */
function stagePayload(context, target, payload, options) {
  const { requestId = generateId(), delaySeconds = 0, ...otherOptions } = options;
  if (typeof options !== "object" || Object.keys(otherOptions).length > 0) {
    throw new TypeError("options must be an object with only requestId and delaySeconds");
  }
  stageMessage(context, { ...target, request_id: requestId, payload, delay_seconds: delaySeconds });
  return requestId;
}

/** @type {typeof import("./types").stageCall} */
function stageCall(context, functionName, payload, options = {}) {
  return stagePayload(context, { type: "call", function: functionName }, payload, options);
}

/** @type {typeof import("./types").stageWebhook} */
function stageWebhook(context, endpointName, payload, options = {}) {
  return stagePayload(context, { type: "webhook", endpoint: endpointName }, payload, options);
}

/**
 * @param {import("./types").Context} context
 * @param {string} functionName
 * @param {string} requestId
 */
function stageCancellation(context, functionName, requestId) {
  stageMessage(context, { type: "cancellation", function: functionName, request_id: requestId });
}

/** @type {typeof import("./types").stageWebhookCancellation} */
function stageWebhookCancellation(context, endpointName, requestId) {
  stageMessage(context, { type: "cancellation", endpoint: endpointName, request_id: requestId });
}

module.exports = { stageCall, stageCancellation, stageWebhook, stageWebhookCancellation };
