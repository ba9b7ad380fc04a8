// ECDSA P-256 signatures with a key from the configuration.

const { createPrivateKey, createPublicKey, sign } = require("node:crypto");
const { readFileSync } = require("node:fs");

const UNCOMPRESSED_POINT_LENGTH = 65;

class Signer {
  #privateKey;

  /** @param {import("node:crypto").KeyObject} privateKey */
  constructor(privateKey) {
    this.#privateKey = privateKey;
    const encodedKey = createPublicKey(privateKey).export({ type: "spki", format: "der" });
    this.publicKey = encodedKey.subarray(-UNCOMPRESSED_POINT_LENGTH);
  }

  /** Loads the key in `SIGNING_KEY_PEM`, or else the demonstration key. */
  static loadFromEnvironment() {
    const pem = process.env.SIGNING_KEY_PEM || readFileSync(`${__dirname}/demonstration-key.pem`);
    const message = "SIGNING_KEY_PEM must hold an unencrypted P-256 key in PEM format";
    let key;
    try {
      key = createPrivateKey(pem);
    } catch (cause) {
      throw new TypeError(message, { cause });
    }
    if (key.asymmetricKeyDetails?.namedCurve !== "prime256v1") throw new TypeError(message);
    return new Signer(key);
  }

  /**
   * Returns `r` followed by `s`.
   * @param {Buffer} message
   */
  signMessage(message) {
    return sign("sha256", message, { key: this.#privateKey, dsaEncoding: "ieee-p1363" });
  }
}

module.exports = { Signer };
