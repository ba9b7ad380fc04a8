"use strict";
// The public API. A copy of this module that a function installs or bundles uses the runtime's
// instance, because its own hooks would never run.

const { getCredential, getSecret, stageEntries } = require("./host_calls.js");
const { exemptFromReseeding } = require("./random_pools.js");
const { registerAfterRestore, registerBeforeCheckpoint } = require("./hooks.js");
const { deriveId, generateId, generateNonce, getIdentity } = require("./identity.js");
const { HostRefusedError, NotWorkerProcessError } = require("./errors.js");
const {
  stageCall,
  stageCancellation,
  stageWebhook,
  stageWebhookCancellation,
} = require("./outbox.js");

const INSTANCE_KEY = Symbol.for("clonesafe.sdk");

/** @type {typeof import("./types")} */
const sdk =
  Reflect.get(globalThis, INSTANCE_KEY) ??
  /** @satisfies {typeof import("./types")} */ ({
    HostRefusedError,
    NotWorkerProcessError,
    deriveId,
    exemptFromReseeding,
    generateId,
    generateNonce,
    getCredential,
    getIdentity,
    getSecret,
    registerAfterRestore,
    registerBeforeCheckpoint,
    stageCall,
    stageCancellation,
    stageWebhook,
    stageWebhookCancellation,
    stageEntries,
  });
Reflect.set(globalThis, INSTANCE_KEY, sdk);

// `import` finds the names of a CommonJS module only in this form.
exports.HostRefusedError = sdk.HostRefusedError;
exports.NotWorkerProcessError = sdk.NotWorkerProcessError;
exports.deriveId = sdk.deriveId;
exports.exemptFromReseeding = sdk.exemptFromReseeding;
exports.generateId = sdk.generateId;
exports.generateNonce = sdk.generateNonce;
exports.getCredential = sdk.getCredential;
exports.getIdentity = sdk.getIdentity;
exports.getSecret = sdk.getSecret;
exports.registerAfterRestore = sdk.registerAfterRestore;
exports.registerBeforeCheckpoint = sdk.registerBeforeCheckpoint;
exports.stageCall = sdk.stageCall;
exports.stageCancellation = sdk.stageCancellation;
exports.stageWebhook = sdk.stageWebhook;
exports.stageWebhookCancellation = sdk.stageWebhookCancellation;
exports.stageEntries = sdk.stageEntries;
