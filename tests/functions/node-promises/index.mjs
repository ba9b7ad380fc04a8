// The Node counterpart of ../promises. Its hook waits until the test removes or writes a file.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { statSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { getCredential, registerAfterRestore, stageEntries } from "clonesafe";

const BARRIER_PATH = "/tmp/barrier";

const imageCredential = (await getCredential()).exposeSecret();
const imageSocket = connect(9001, "127.0.0.1").on("error", () => {});
await once(imageSocket, "connect");

registerAfterRestore(async function waitAtBarrier() {
  writeFileSync(BARRIER_PATH, "");
  for (;;) {
    const barrier = statSync(BARRIER_PATH, { throwIfNoEntry: false });
    if (!barrier) return;
    if (barrier.size > 0) throw new Error("failed on purpose");
    await sleep(10);
  }
});

export async function handler(_event, context) {
  console.log(`running <${context.requestId}>`);
  const nonce = randomUUID();
  stageEntries(context, [nonce, nonce]);
  const error = await new Promise((resolve) => imageSocket.write("G", resolve));
  return {
    nonce,
    result: error ? imageSocket.errored.code : "sent",
    has_image_credential: (await getCredential()).exposeSecret() === imageCredential,
  };
}
