"use strict";
// The function of testing.test.js.

const clonesafe = require("clonesafe");

exports.events = /** @type {string[]} */ ([]);
exports.contexts = /** @type {import("clonesafe").Context[]} */ ([]);
clonesafe.registerBeforeCheckpoint(() => exports.events.push("before"));
clonesafe.registerAfterRestore(() => exports.events.push(clonesafe.getIdentity().workerId));

/**
 * @param {{ entries?: unknown[], delays?: number[], secretName?: string, statusCode?: number, webhook?: string[] }} event
 * @param {import("clonesafe").Context} context
 */
exports.handler = async (
  { entries = [], delays = [], secretName = "KEY", statusCode, webhook },
  context,
) => {
  exports.contexts.push(context);
  clonesafe.stageEntries(context, entries);
  for (const delaySeconds of delays) clonesafe.stageCall(context, "void", 1, { delaySeconds });
  if (webhook) clonesafe.stageWebhook(context, webhook[0], 1, { requestId: webhook[1] });
  const secret = (await clonesafe.getSecret(secretName)).exposeSecret();
  return {
    id: clonesafe.generateId(),
    workerId: clonesafe.getIdentity().workerId,
    secret,
    statusCode,
  };
};

/**
 * @param {{ body: string, queryStringParameters?: object }} event
 * @param {import("clonesafe").Context} context
 */
exports.handleRoute = (event, context) =>
  exports.handler({ ...JSON.parse(event.body), ...event.queryStringParameters }, context);
