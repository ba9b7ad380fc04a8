// Sends its generators' values when it is woken by a message, or else through `workerData`.

import { parentPort, workerData } from "node:worker_threads";
import { nanoid } from "nanoid5";
import { generateValues } from "./generators.js";

async function sendValues() {
  // No call of an intercepted function precedes this one.
  parentPort.postMessage({ edited_first: nanoid(), ...(await generateValues()) });
}

parentPort.on("message", sendValues).postMessage("ready");
if (workerData) {
  Atomics.wait(workerData, 0, 0);
  await sendValues();
}
