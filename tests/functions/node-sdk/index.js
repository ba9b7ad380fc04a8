const { once } = require("node:events");
const net = require("node:net");
const { setTimeout: sleep } = require("node:timers/promises");
const clonesafe = require("clonesafe");
const { Pool } = require("pg");

const PING_URL = new URL(`http://${process.env.AWS_LAMBDA_RUNTIME_API}/clonesafe/v1/ping`);

const events = [];
const pool = new Pool();
const imagePid = process.pid;
let imageCredential;
let socketErrorCode;

async function recordEvent(name) {
  await sleep(5);
  if (name === process.env.FAILING_PHASE) throw new Error(`${name} failed on purpose`);
  events.push(name);
}

for (const index of [1, 2]) {
  clonesafe.registerBeforeCheckpoint(() => recordEvent(`before_${index}`));
  clonesafe.registerAfterRestore(function recordRestore() {
    return recordEvent(`after_${index}`);
  });
}

clonesafe.registerBeforeCheckpoint(async () => {
  imageCredential = (await clonesafe.getCredential()).exposeSecret();
  await Promise.all([pool.query("SELECT 1"), pool.query("SELECT 2"), fetch(PING_URL)]);
  const socket = net.connect(PING_URL.port, PING_URL.hostname);
  await once(socket, "connect");
  socket.unref().on("error", (error) => {
    socketErrorCode = error.code;
  });
});

const actions = {
  async describe(_event, context) {
    const { generation, workerId } = clonesafe.getIdentity();
    return {
      events,
      identity: [String(generation), workerId],
      request_id: context.requestId,
      function_name: context.functionName,
      has_time_left: context.getRemainingTimeInMillis() > 0,
      has_image_credential: (await clonesafe.getCredential()).exposeSecret() === imageCredential,
      has_own_pid: process.pid !== imagePid && process.kill(process.pid, 0),
      secret: (await clonesafe.getSecret("api-key")).exposeSecret(),
      interfaces: Object.keys(require("node:os").networkInterfaces()),
      socket_error: socketErrorCode,
      fetch_status: (await fetch(PING_URL)).status,
    };
  },
  async write({ name, count, error }, context) {
    await pool.query("INSERT INTO items VALUES ($1)", [name]);
    clonesafe.stageEntries(
      context,
      Array.from({ length: count }, (_, index) => ({ name, index })),
    );
    if (error) throw new RangeError(error);
    return (await pool.query("SELECT name FROM items ORDER BY name")).rows;
  },
  getSocketError: async () => socketErrorCode,
  echo: async (event) => event,
  callBack(_event, context, callback) {
    // The pool's idle connections would keep the event loop from becoming empty.
    context.callbackWaitsForEmptyEventLoop = false;
    setTimeout(callback, 1, null, "result");
  },
  callBackWithError: (_event, _context, callback) => callback(new URIError("failed on purpose")),
  throwInTimer({ error }) {
    setTimeout(() => {
      throw new EvalError(error);
    });
  },
};

exports.routes = {
  handler: (event, context, callback) => actions[event.action](event, context, callback),
};
