import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { generateValues } from "./generators.js";

const THREAD_URL = new URL("thread.js", import.meta.url);

const flag = new Int32Array(new SharedArrayBuffer(4));
const threads = [
  new Worker(THREAD_URL),
  new Worker(THREAD_URL, { workerData: flag, execArgv: [], env: { ...process.env } }),
];
const receiveMessages = () => threads.map(async (thread) => (await once(thread, "message"))[0]);
await Promise.all(receiveMessages());

export async function handler(event) {
  if (!event.generate) return {};
  // The threads take turns, so that the negative controls get their values in a fixed order.
  const messages = receiveMessages();
  const results = [await generateValues()];
  threads[0].postMessage("generate");
  results.push(await messages[0]);
  Atomics.store(flag, 0, 1);
  Atomics.notify(flag, 0);
  results.push(await messages[1]);
  if (new Set(results.map((values) => values.sdk_nonce)).size < results.length) {
    throw new Error("two threads have the same nonce");
  }
  const listRows = (values, index) =>
    Object.entries(values).map(([name, value]) => [`${name}/${index}`, value]);
  return Object.fromEntries(results.flatMap(listRows));
}
