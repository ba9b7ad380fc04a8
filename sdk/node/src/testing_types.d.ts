export interface WorkerOptions {
  readonly secrets?: Readonly<Record<string, string>>;
  readonly functionName?: string;
  /** As under the manifest's `[http]`, or `null` without that table. The default is `[402]`. */
  readonly commitStatuses?: readonly number[] | null;
}

export interface AttemptOptions {
  readonly requestId?: string;
  readonly caller?: string;
  /** A probe commits nothing. */
  readonly isProbe?: boolean;
  readonly traceparent?: string;
  /** All executions but the last are discarded, as after a crash or a hedge. */
  readonly executionCount?: number;
}

export interface RouteOptions extends AttemptOptions {
  readonly headers?: Readonly<Record<string, string>>;
}

/** The outcome of one attempt. */
export interface Result {
  /** The handler's result, after its encoding as JSON. */
  readonly response?: unknown;
  readonly error?: unknown;
  readonly isCommitted: boolean;
  readonly isReplayed: boolean;
  /** Those that this attempt has committed, so a replay has none. The same holds for `messages`. */
  readonly entries: unknown[];
  readonly messages: Record<string, unknown>[];
}

/** Runs a function in the test's own process, and remembers the request IDs that it commits. */
export class Worker {
  /** Loads a handler such as `index.handler`, and runs its hooks. */
  static startFunction(handlerName: string, options?: WorkerOptions): Promise<Worker>;
  invokeHandler(event: unknown, options?: AttemptOptions): Promise<Result>;
  /** For an HTTP `route` such as "POST /payments" and a JSON `body`. */
  invokeRoute(route: string, body?: unknown, options?: RouteOptions): Promise<Result>;
}
