// Every generator has been used when this module has loaded.

import {
  createECDH,
  getRandomValues,
  randomBytes,
  randomInt,
  randomUUID,
  webcrypto,
} from "node:crypto";
import { createRequire } from "node:module";
import { promisify } from "node:util";
import vm from "node:vm";
import { exemptFromReseeding, generateId, generateNonce } from "clonesafe";

// Node 18 lacks this global, which the newest libraries expect.
globalThis.crypto ??= webcrypto;
const require = createRequire(import.meta.url);
const [uuid, nanoid, nanoid5, cuid2] = await Promise.all(
  ["uuid", "nanoid", "nanoid5", "@paralleldrive/cuid2"].map((name) => import(name)),
);

const { reseeders } = require("clonesafe/src/reseeding.js");
const key = randomBytes(32);
const exemptBytes = exemptFromReseeding(randomBytes(256));
const overwrittenBytes = randomBytes(256);
overwrittenBytes[0] ^= 1;
const asyncPool = await promisify(randomBytes)(256);

// These remove the time, which would hide a repeat.
const getNodeField = (id) => id.slice(-12);
const getProcessField = (id) => id.toHexString().slice(8, 18);
function callAtFixedTime(generate) {
  const { now } = Date;
  Date.now = () => 0;
  const value = generate();
  Date.now = now;
  return value;
}

const generators = {
  math_global: () => Math.random(),
  math_stored: Math.random,
  math_context: vm.runInContext("Math.random", vm.createContext()),
  math_new_context: vm.runInNewContext("Math.random"),
  math_compiled: vm.compileFunction("return Math.random()", [], {
    parsingContext: vm.createContext(),
  }),
  math_later_context: () => vm.runInNewContext("Math.random()"),
  cache_uuid: randomUUID,
  cache_web_uuid: () => webcrypto.randomUUID(),
  cache_integer: () => randomInt(2 ** 47),
  cache_async_integer: () => promisify(randomInt)(2 ** 47),
  cache_uuid_v4: uuid.v4,
  openssl_bytes: () => randomBytes(16).toString("hex"),
  openssl_values: () => getRandomValues(new Uint32Array(4)),
  openssl_ecdh: () => createECDH("prime256v1").generateKeys("hex"),
  openssl_web_key: async () => {
    const webKey = await webcrypto.subtle.generateKey({ name: "AES-GCM", length: 128 }, true, [
      "encrypt",
    ]);
    return (await webcrypto.subtle.exportKey("jwk", webKey)).k;
  },
  openssl_uuid_v7: () => getNodeField(uuid.v7()),
  openssl_ulid: () => require("ulid").ulid(1),
  openssl_cuid2: () => callAtFixedTime(cuid2.createId),
  pool_async: () => asyncPool.toString("hex", 0, 16),
  pool_uuid8_v4: require("uuid8").v4,
  pool_uuid11_v7: () => getNodeField(require("uuid11").v7()),
  pool_nanoid3: require("nanoid3").nanoid,
  pool_nanoid5: nanoid5.nanoid,
  pool_uid: require("uid/secure").uid,
  pool_bson: () => getProcessField(new (require("bson").ObjectId)()),
  pool_bson6: () => getProcessField(new (require("bson6").ObjectId)()),
  edited_uuid_v1: () => getNodeField(uuid.v1()),
  edited_uuid3_v1: () => getNodeField(require("uuid3").v1()),
  edited_pool_uuid8_v1: () => getNodeField(require("uuid8").v1()),
  edited_uuidv7: require("uuidv7").uuidv4,
  edited_nanoid: nanoid.nanoid,
  edited_nanoid_alphabet: nanoid.customAlphabet("0123456789"),
  edited_cache_hyperid: require("hyperid")(),
  edited_math_uid: () => require("uid").uid(16),
  edited_math_lukeed_uuid: require("@lukeed/uuid").v4,
  edited_math_hexoid: require("hexoid").hexoid(),
  edited_math_hexoid1: require("hexoid1")(),
  sdk_id: () => generateId().slice(0, 32),
  sdk_nonce: () => generateNonce().toString("hex"),
  kept_key: () => key.toString("hex"),
  kept_exempt: () => exemptBytes.toString("hex", 0, 16),
  kept_overwritten: () => overwrittenBytes.toString("hex", 0, 16),
};

export async function generateValues() {
  const values = {};
  for (const [name, generate] of Object.entries(generators))
    values[name] = String(await generate());
  return values;
}

// After this many rounds, no library's pool is empty.
for (let index = 0; index < 3; index++) await generateValues();
// Those that `deploy` inserts have no name.
for (const reseeder of reseeders) {
  if ((reseeder.name || "inserted") === process.env.DISABLED_RESEEDER) reseeders.delete(reseeder);
}
