"use strict";
// The ledger, the credential and secrets.

const { Connection } = require("./connection.js");
const { HostRefusedError } = require("./errors.js");
const { isContextOfLaterExecution } = require("./executions.js");
const { restoreFlag } = require("./identity.js");
const { encodeEntries } = require("./json.js");
const { forbidIdempotency } = require("./powertools.js");

const CREDENTIAL_PATH = "/clonesafe/v1/credential";

/**
 * What the runtime lends on the main thread: its connection, and the last request's credential.
 * @type {{ connection?: Connection, credential?: string }}
 */
const runtimeState = {};

/**
 * @param {string} path
 * @returns {Promise<Record<string, unknown>>}
 */
async function fetchDocument(path) {
  if (runtimeState.connection?.isIdle) {
    return JSON.parse(runtimeState.connection.callHostSync(path).body.toString());
  }
  const initialFlag = restoreFlag[0];
  let connection;
  try {
    connection = await Connection.openConnection();
    const response = await connection.callHost(path);
    if (restoreFlag[0] === initialFlag) return JSON.parse(response.body.toString());
  } catch (error) {
    if (restoreFlag[0] === initialFlag) throw error;
  } finally {
    connection?.closeSocket();
  }
  // The checkpoint interrupted the call.
  return fetchDocument(path);
}

async function getCredential() {
  const { credential } = await fetchDocument(CREDENTIAL_PATH);
  return { exposeSecret: () => String(credential) };
}

/** @param {string} name */
async function getSecret(name) {
  if (!/^[\w-]+$/.test(name)) {
    throw new TypeError("name must consist of ASCII letters, digits, hyphens and underscores");
  }
  const { value, version } = await fetchDocument(`/clonesafe/v1/secrets/${name}`);
  return { version: Number(version), exposeSecret: () => String(value) };
}

/**
 * @param {import("./types").Context} context
 * @param {readonly unknown[]} entries
 */
function stageEntries(context, entries) {
  stageDocument(context, "entries", encodeEntries(entries));
}

/**
 * This is synchronous, so that a missing `await` cannot commit a response without `body`.
 * @param {import("./types").Context} context
 * @param {"entries" | "messages"} resource
 * @param {string} body
 */
function stageDocument(context, resource, body) {
  forbidIdempotency();
  const { connection } = runtimeState;
  if (!connection?.isIdle) {
    const name = resource === "entries" ? "stageEntries" : "stageCall and stageCancellation";
    throw new Error(`${name} must be called on the main thread, before the handler finishes`);
  }
  // A test worker must not end its process.
  if (connection instanceof Connection && isContextOfLaterExecution(context)) {
    const error = new Error(
      "The worker terminates, because work that an earlier request has started stages with the " +
        "context of the running one. Await that work, or start it in an after-restore hook.",
    );
    console.error(error.stack);
    // The caller can also be a queue's consumer with a job of the running request. An exception
    // would fail that request, whereas an exit makes the gateway run it again.
    process.exit(1);
  }
  const path = `/clonesafe/v1/invocation/${context.awsRequestId}/${resource}`;
  const sendDocument = () =>
    connection.callHostSync(path, body, `Authorization: Bearer ${runtimeState.credential}\r\n`);
  try {
    sendDocument();
  } catch (error) {
    if (!(error instanceof HostRefusedError && error.status === 403)) throw error;
    // The credential expired. A refused call stages nothing, so it can be repeated.
    const response = connection.callHostSync(CREDENTIAL_PATH);
    runtimeState.credential = JSON.parse(response.body.toString()).credential;
    sendDocument();
  }
}

module.exports = {
  CREDENTIAL_PATH,
  getCredential,
  getSecret,
  runtimeState,
  stageDocument,
  stageEntries,
};
