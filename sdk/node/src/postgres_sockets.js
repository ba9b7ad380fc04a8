"use strict";
// Tells an idle PostgreSQL connection from one that has received only a part of its replies.

const HEADER_LENGTH = 5;
const SSL_REQUEST_LENGTH = 8;
const PROTOCOL_MAJOR_VERSION = 3;
/** Query, Sync and FunctionCall. The server answers each with ReadyForQuery. */
const FINAL_TYPES = "QSF";
/** The other messages of the extended protocol, and Terminate, after which the socket closes. */
const UNFINISHED_TYPES = "BCDEHPX";
const READY_TYPE = "Z";

/** Finds the messages in one direction of a connection. */
class MessageScanner {
  #header = Buffer.alloc(HEADER_LENGTH);
  #headerLength = 0;
  #remainingLength = 0;

  /**
   * @param {Uint8Array} chunk
   * @param {(type: string) => void} handleMessage Gets the type of each message that ends in `chunk`.
   */
  scanChunk(chunk, handleMessage) {
    for (let offset = 0; offset < chunk.length;) {
      if (this.#headerLength < HEADER_LENGTH) {
        this.#header[this.#headerLength++] = chunk[offset++];
        if (this.#headerLength < HEADER_LENGTH) continue;
        this.#remainingLength = Math.max(0, this.#header.readUInt32BE(1) - 4);
      }
      const length = Math.min(this.#remainingLength, chunk.length - offset);
      offset += length;
      this.#remainingLength -= length;
      if (this.#remainingLength === 0) {
        this.#headerLength = 0;
        handleMessage(String.fromCharCode(this.#header[0]));
      }
    }
  }
}

class Session {
  #input = new MessageScanner();
  #output = new MessageScanner();
  /** The startup message is answered with ReadyForQuery too. */
  #pendingCount = 1;
  #isUnfinished = false;

  get isIdle() {
    return this.#pendingCount === 0 && !this.#isUnfinished;
  }

  /** @param {Uint8Array} chunk */
  recordRead(chunk) {
    this.#input.scanChunk(chunk, (type) => {
      if (type === READY_TYPE) this.#pendingCount--;
    });
  }

  /** @param {Uint8Array} chunk */
  recordWrite(chunk) {
    this.#output.scanChunk(chunk, (type) => {
      if (FINAL_TYPES.includes(type)) {
        this.#pendingCount++;
        this.#isUnfinished = false;
      } else if (UNFINISHED_TYPES.includes(type)) {
        this.#isUnfinished = true;
      }
    });
  }
}

/** @type {WeakMap<object, Session>} */
const sessions = new WeakMap();

/** @param {unknown} chunk */
function isStartupMessage(chunk) {
  return (
    Buffer.isBuffer(chunk) &&
    chunk.length > SSL_REQUEST_LENGTH &&
    chunk.readUInt32BE(0) === chunk.length &&
    chunk.readUInt16BE(4) === PROTOCOL_MAJOR_VERSION &&
    chunk.includes("user\0")
  );
}

/**
 * @param {import("node:net").Socket} socket
 * @param {unknown} chunk What is about to be written to `socket`.
 */
function recordWrite(socket, chunk) {
  const session = sessions.get(socket);
  if (session) {
    if (chunk instanceof Uint8Array) session.recordWrite(chunk);
    else sessions.delete(socket);
  } else if (isStartupMessage(chunk) && socket.bytesWritten <= SSL_REQUEST_LENGTH) {
    sessions.set(socket, new Session());
  }
}

/**
 * Returns undefined unless `socket` uses PostgreSQL's protocol.
 * @param {object} socket
 */
function findSession(socket) {
  return sessions.get(socket);
}

module.exports = { findSession, recordWrite };
