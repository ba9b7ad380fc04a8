// A linear model over hashed features. Its weights are pseudorandom, so the scores mean nothing.
// The memory is real: it cannot be compressed, and a score reads all over it.

const { createCipheriv, createHash } = require("node:crypto");

const BYTES_PER_MIB = 1024 * 1024;

class FraudModel {
  #weights;
  #readCount;

  /**
   * @param {number} sizeMib
   * @param {number} readCount
   */
  constructor(sizeMib, readCount) {
    const memory = new ArrayBuffer(sizeMib * BYTES_PER_MIB);
    this.#weights = new Int32Array(memory);
    this.#readCount = readCount;
    if (readCount > this.#weights.length) {
      throw new RangeError(`MODEL_READ_COUNT must be at most ${this.#weights.length}`);
    }
    const generator = createCipheriv("aes-128-ctr", Buffer.alloc(16), Buffer.alloc(16));
    const zeros = Buffer.alloc(BYTES_PER_MIB);
    for (let offset = 0; offset < memory.byteLength; offset += BYTES_PER_MIB) {
      new Uint8Array(memory, offset, BYTES_PER_MIB).set(generator.update(zeros));
    }
  }

  /** Computes a model of `MODEL_MIB` MiB that reads `MODEL_READ_COUNT` weights for a score. */
  static computeFromEnvironment() {
    return new FraudModel(readSetting("MODEL_MIB", 2048), readSetting("MODEL_READ_COUNT", 256));
  }

  /**
   * Returns a score between 0 and 1, from one weight in each equal segment of the model.
   * @param {import("./payment.js").Payment} payment
   */
  scorePayment(payment) {
    const hash = createHash("shake128", { outputLength: 4 * this.#readCount });
    const digest = hash.update(JSON.stringify(payment)).digest();
    const segmentLength = Math.floor(this.#weights.length / this.#readCount);
    let sum = 0;
    for (let index = 0; index < this.#readCount; index++) {
      const offset = digest.readUInt32LE(4 * index) % segmentLength;
      sum += this.#weights[index * segmentLength + offset] / 2 ** 31;
    }
    return 1 / (1 + Math.exp(-sum / Math.sqrt(this.#readCount)));
  }
}

/**
 * @param {string} name
 * @param {number} defaultValue
 */
function readSetting(name, defaultValue) {
  const value = Number(process.env[name] ?? defaultValue);
  if (!Number.isSafeInteger(value) || value <= 0) {
    throw new RangeError(`${name} is "${process.env[name]}", expected a positive integer`);
  }
  return value;
}

module.exports = { FraudModel };
