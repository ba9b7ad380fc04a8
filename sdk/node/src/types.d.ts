/** Describes one execution of a request, with the property names of AWS Lambda's context. */
export interface Context {
  /** The client's idempotency key. It is the same in every attempt. */
  readonly requestId: string;
  /** The caller of the client's credential. The API token and a probe have none. */
  readonly caller: string | undefined;
  /** Whether `deploy` has sent the request. A probe commits nothing. */
  readonly isProbe: boolean;
  /** The W3C trace context for the handler's spans, if the request has a trace. */
  readonly traceparent: string | undefined;
  /** The ID of this one execution. */
  readonly awsRequestId: string;
  readonly functionName: string;
  readonly functionVersion: string;
  readonly invokedFunctionArn: string;
  readonly memoryLimitInMB: string;
  /** Whether a result that is passed to the callback waits until the event loop is empty. */
  callbackWaitsForEmptyEventLoop: boolean;
  /** Returns the time until the host terminates the handler. */
  getRemainingTimeInMillis(): number;
  done: Callback;
  succeed(result?: unknown): void;
  fail(error: unknown): void;
}

export type Callback = (error?: unknown, result?: unknown) => void;
export type Handler<Event = unknown> = (
  event: Event,
  context: Context,
  callback: Callback,
) => unknown;
/** The runtime awaits the result. */
export type Hook = () => unknown;

/** The identity of a worker, or of the initializing process before the checkpoint. */
export interface Identity {
  readonly generation: bigint;
  readonly workerId: string;
}

/** A bearer token that names one generation and lasts at most 15 s. Logging does not show it. */
export interface Credential {
  exposeSecret(): string;
}

/** One version of a secret. Logging does not show its value. */
export interface Secret {
  readonly version: number;
  exposeSecret(): string;
}

/** The host answered a call with the HTTP error `status`. */
export class HostRefusedError extends Error {
  constructor(status: number, message: string);
  readonly status: number;
}

/** The calling process has no generation of its own. */
export class NotWorkerProcessError extends Error {
  constructor();
}

/** Runs `hook` once before the checkpoint. Hooks run in reverse order of registration. */
export function registerBeforeCheckpoint(hook: Hook): void;

/**
 * Runs `hook` in each worker, after reseeding and before its first request. Hooks run in order of
 * registration. If one fails, the worker terminates. In a worker whose hooks have finished, `hook`
 * starts at once, and the response waits for it.
 */
export function registerAfterRestore(hook: Hook): void;

/** Returns 48 hex digits that no other call in the cluster returns. */
export function generateId(): string;

/**
 * Returns 12 bytes that no other call in the cluster returns, as AES-GCM requires. The value is
 * predictable, so it is not a secret or an ECDSA nonce. A worker has 2^32 nonces.
 */
export function generateNonce(): Buffer;

/** Returns the current identity. Do not store it across the checkpoint. */
export function getIdentity(): Identity;

/** Returns the current credential. Call this for each use instead of storing the result. */
export function getCredential(): Promise<Credential>;

/** Returns the current version of a secret. Call this for each use, so that a rotation takes effect. */
export function getSecret(name: string): Promise<Secret>;

/**
 * Appends `entries` to those of the running invocation. They commit together with the handler's
 * response, exactly once for each request ID, or not at all if the handler fails.
 */
export function stageEntries(context: Context, entries: readonly unknown[]): void;

export interface MessageOptions {
  /** The idempotency key, by which it can be cancelled. The default is `generateId()`. */
  readonly requestId?: string;
  /** The least time from the commit to the delivery, up to 90 days. */
  readonly delaySeconds?: number;
}

/**
 * Invokes a function that the manifest lists in `calls`, if and after the running invocation
 * commits. Returns the call's request ID.
 */
export function stageCall(
  context: Context,
  functionName: string,
  payload: unknown,
  options?: MessageOptions,
): string;

/** Cancels the message with `requestId` soon after the commit, unless it commits first. */
export function stageCancellation(context: Context, functionName: string, requestId: string): void;

/**
 * Sends `payload` to one of the function's webhook endpoints at least once, if and after the
 * running invocation commits. Returns its `webhook-id`.
 */
export function stageWebhook(
  context: Context,
  endpointName: string,
  payload: unknown,
  options?: MessageOptions,
): string;

/** Cancels the webhook with `requestId` soon after the commit, unless it is sent first. */
export function stageWebhookCancellation(
  context: Context,
  endpointName: string,
  requestId: string,
): void;

/**
 * Returns a UUID that depends only on the function's name, the request ID and `label`. Send it as
 * another service's idempotency key. It is predictable, so it is not a secret.
 */
export function deriveId(context: Context, label: string): string;

/** Declares that all workers may share the random content of `bytes`, and returns `bytes`. */
export function exemptFromReseeding<T extends ArrayBufferView>(bytes: T): T;
