"use strict";

class NotWorkerProcessError extends Error {
  name = "NotWorkerProcessError";

  constructor() {
    super(
      'this process has no generation: it was not started by `runtime = "node"`, or it is a child of a worker',
    );
  }
}

class HostRefusedError extends Error {
  name = "HostRefusedError";

  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(`the host refused the call with status ${status}: ${message}`);
    this.status = status;
  }
}

module.exports = { HostRefusedError, NotWorkerProcessError };
