"use strict";

const assert = require("node:assert/strict");
const { mkdtempSync, rmSync, writeFileSync } = require("node:fs");
const { tmpdir } = require("node:os");
const { test } = require("node:test");
const identity = require("clonesafe/src/identity.js");

test("a generation above 2^53 keeps every bit", (context) => {
  assert.throws(identity.generateId, { name: "NotWorkerProcessError" });
  const directory = mkdtempSync(`${tmpdir()}/clonesafe-`);
  context.after(() => rmSync(directory, { recursive: true }));
  const page = Buffer.alloc(4096);
  page.writeUInt32LE(1, 4);
  page.writeBigUInt64LE(0x7000000000000001n, 8);
  writeFileSync(`${directory}/page`, page);
  identity.readGenerationPage(`${directory}/page`);

  assert.equal(identity.getIdentity().generation, 0x7000000000000001n);
  assert.match(identity.generateId(), /^70000000000000010{16}[\da-f]{16}$/);
  assert.equal(identity.generateNonce().toString("hex"), "700000000000000100000000");
});
