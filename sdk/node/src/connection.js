"use strict";
// HTTP/1.1 connections to the host. `node:http` cannot block, which the checkpoint needs, and it
// would cost every worker page faults.

const { once } = require("node:events");
const { readSync, writeSync } = require("node:fs");
const net = require("node:net");
const { HostRefusedError, NotWorkerProcessError } = require("./errors.js");

const RECEIVE_LENGTH = 16384;

/**
 * @typedef {object} Response
 * @property {Map<string, string>} headers The names are in lowercase.
 * @property {Buffer} body
 */

class Connection {
  #buffer = Buffer.allocUnsafeSlow(RECEIVE_LENGTH);
  #descriptor = -1;
  #socket;
  /** @type {((length: number) => void) | undefined} */
  #resolveRead;

  /** @param {string} address */
  constructor(address) {
    const [host, port] = address.split(":");
    const callback = (/** @type {number} */ length) => {
      this.#resolveRead?.(length);
      // After a full buffer libuv reads again unless it is paused, and that read would block.
      return length < RECEIVE_LENGTH;
    };
    const onread = { buffer: this.#buffer, callback };
    this.#socket = net.connect({ host, port: Number(port), noDelay: true, onread });
    this.#socket.on("error", () => {});
    this.#socket.on("close", () => {
      this.#descriptor = -1;
      this.#resolveRead?.(0);
    });
  }

  static async openConnection() {
    const address = process.env.AWS_LAMBDA_RUNTIME_API;
    if (!address) throw new NotWorkerProcessError();
    const connection = new Connection(address);
    await once(connection.#socket, "connect");
    const handle = Reflect.get(connection.#socket.unref(), "_handle");
    handle.setBlocking(true);
    connection.#descriptor = handle.fd;
    return connection;
  }

  get isIdle() {
    return this.#resolveRead === undefined;
  }

  closeSocket() {
    this.#socket.destroy();
  }

  /**
   * Sends a GET request, or a POST request if there is a `body`.
   * @param {string} path
   * @param {string} [body]
   * @param {string} headers Each line ends with CRLF.
   */
  sendRequest(path, body, headers = "") {
    const head = `${path} HTTP/1.1\r\nHost: localhost\r\n${headers}`;
    const message = Buffer.from(
      body === undefined
        ? `GET ${head}\r\n`
        : `POST ${head}Content-Length: ${Buffer.byteLength(body)}\r\n\r\n${body}`,
    );
    for (let offset = 0; offset < message.length;) {
      offset += writeSync(this.#descriptor, message, offset);
    }
  }

  /**
   * Makes a call during which no other JavaScript runs on this thread.
   * @param {string} path
   * @param {string} [body]
   * @param {string} [headers]
   */
  callHostSync(path, body, headers) {
    this.sendRequest(path, body, headers);
    return this.#readResponse(0);
  }

  /**
   * Makes a GET call, and runs the event loop until the response starts.
   * @param {string} path
   * @param {string} [headers]
   */
  async callHost(path, headers) {
    this.sendRequest(path, undefined, headers);
    this.#socket.ref();
    /** @type {number} */
    const length = await new Promise((resolve) => {
      this.#resolveRead = resolve;
    });
    this.#resolveRead = undefined;
    this.#socket.unref();
    if (length === RECEIVE_LENGTH) this.#socket.resume();
    return this.#readResponse(length);
  }

  /**
   * @param {number} length The number of the response's bytes that are already in the buffer.
   * @returns {Response}
   */
  #readResponse(length) {
    let text = this.#buffer.toString("latin1", 0, length);
    while (!text.includes("\r\n\r\n")) {
      const end = text.length + this.#receiveBytes(this.#buffer, text.length);
      text = this.#buffer.toString("latin1", 0, end);
    }
    const headLength = text.indexOf("\r\n\r\n");
    const headers = new Map();
    for (const line of text.slice(0, headLength).split("\r\n").slice(1)) {
      const index = line.indexOf(":");
      headers.set(line.slice(0, index).toLowerCase(), line.slice(index + 1).trim());
    }
    const body = Buffer.allocUnsafe(Number(headers.get("content-length") ?? 0));
    let offset = this.#buffer.copy(body, 0, headLength + 4, text.length);
    while (offset < body.length) offset += this.#receiveBytes(body, offset);
    const status = Number(text.slice(9, 12));
    if (status >= 300) {
      throw new HostRefusedError(status, JSON.parse(body.toString() || "{}").errorMessage);
    }
    return { headers, body };
  }

  /**
   * @param {Buffer} buffer
   * @param {number} offset
   */
  #receiveBytes(buffer, offset) {
    const length = readSync(this.#descriptor, buffer, offset, buffer.length - offset, null);
    if (length === 0) throw new Error("the host closed the connection");
    return length;
  }
}

module.exports = { Connection };
