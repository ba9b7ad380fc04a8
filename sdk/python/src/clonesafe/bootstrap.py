"""The runtime: `python -m clonesafe.bootstrap MODULE.HANDLER`."""

from __future__ import annotations

import contextlib
import importlib
import io
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from . import _hooks, _multiprocessing, _reseeding, _serializers
from ._connection import (
    Connection,
    Response,
    acquire_connection,
    call_host,
    encode_request,
    release_blocking_connection,
    release_connection,
)
from ._context import Context
from ._credential import accept_credential
from ._errors import HostRefusedError
from ._generation_page import map_page, read_epoch
from ._import_hook import call_after_import
from ._json import encode_json, encode_response, parse_payload
from ._late_work import has_late_work
from ._powertools import forbid_idempotency

Handler = Callable[[Any, Context], object]

_RUNTIME_PATH = "/2018-06-01/runtime"
_NEXT_INVOCATION_PATH = f"{_RUNTIME_PATH}/invocation/next"
_DEFAULT_THREAD_EXCEPTHOOK = threading.excepthook
_TRACE_VARIABLE = "_X_AMZN_TRACE_ID"


class LambdaRuntimeClient:
    """Sends outcomes to the host.

    Monitoring libraries such as Sentry's look in `__main__` for this class of `awslambdaric` and
    for `handle_event_request`, and wrap them.
    """

    execution_id = ""
    trace_header: str | None = None
    requests_next = False
    """Whether a result also asks for the next invocation, which saves a round trip."""
    pending_connection: Connection | None = None

    def wait_next_invocation(self) -> Response:
        connection, self.pending_connection = self.pending_connection, None
        if connection:
            response = connection.read_response()
            if response.status < 300:
                release_connection(connection)
            else:
                connection.close()
            if response.status == 200:
                return response
        return call_host(_NEXT_INVOCATION_PATH)

    def post_init_error(self, body: bytes, headers: str) -> None:
        call_host(f"{_RUNTIME_PATH}/init/error", body, headers)

    def post_restore_error(self, body: bytes, headers: str) -> None:
        call_host(f"{_RUNTIME_PATH}/restore/error", body, headers)

    def post_invocation_result(self, execution_id: str, body: bytes) -> None:
        path = f"{_RUNTIME_PATH}/invocation/{execution_id}/response"
        if self.requests_next:
            self.pending_connection = acquire_connection()
            self.pending_connection.send_message(encode_request(f"{path}?next=true", body))
        else:
            call_host(path, body)

    def post_invocation_error(self, execution_id: str, body: bytes) -> None:
        call_host(f"{_RUNTIME_PATH}/invocation/{execution_id}/error", body)


_client = LambdaRuntimeClient()


def run_function(handler_name: str) -> NoReturn:
    """Initialize the function, wait for the checkpoint, and serve requests in each worker."""
    for stream in (sys.stdout, sys.stderr):
        if isinstance(stream, io.TextIOWrapper):
            stream.reconfigure(line_buffering=True)
    with _exit_on_failure("init", "Runtime.InitError"):
        map_page()
        _hooks.declare_sdk_runtime()
        call_after_import("logging", _configure_logging)
        _serializers.register_adapters()
        # A host of an earlier release sets only the second.
        has_sql = "_CLONESAFE_SQL" in os.environ or os.environ.get("PGUSER") == "function"
        serve = _create_sql_loop(handler_name) if has_sql else _serve_invocations
        handler = _import_handler(handler_name)
    with _exit_on_failure("init", "Runtime.BeforeSnapshotError"):
        _hooks.run_before_checkpoint_hooks()
        _multiprocessing.stop_servers()
        # A greenlet would otherwise run in each worker before its generators are reseeded.
        connection = Connection(is_blocking=True)
        _prepare_checkpoint(connection)
    with _exit_on_failure("restore", "Runtime.AfterRestoreError"):
        headers = _wait_for_restore(connection).headers
        _hooks.run_after_restore_hooks(reports_hooks="clonesafe-report-hooks" in headers)
    serve(handler)


def _configure_logging() -> None:
    from ._logging import configure_default_handlers

    configure_default_handlers(lambda: _client.execution_id)


def _serve_invocations(handler: Handler) -> NoReturn:
    _client.requests_next = True
    while True:
        request = _client.wait_next_invocation()
        if "clonesafe-previous-failure" in request.headers and has_late_work():
            print("The worker terminates: a failed handler has left work.", file=sys.stderr)
            # The gateway runs the request on another worker.
            os._exit(1)
        handle_event_request(_client, handler, request)


def _create_sql_loop(handler_name: str) -> Callable[[Handler], NoReturn]:
    """Return the loop of a function with `[sql]`. It reports what each handler leaves running."""
    # It imports asyncio, which other functions need not have in their images.
    from . import _background, _consumers, _greenlets

    package_name = handler_name.replace("/", ".").partition(".")[0]

    def serve_invocations(handler: Handler) -> NoReturn:
        report = ""
        _greenlets.track_spawns()
        while True:
            request = call_host(_NEXT_INVOCATION_PATH, None, report)
            earlier_work = _background.list_work(package_name)
            consumers = _consumers.list_idle_consumers(earlier_work)
            handle_event_request(_client, handler, request)
            report = _background.create_report(package_name, earlier_work, consumers)

    forbid_idempotency()
    _background.track_work()
    return serve_invocations


def _import_handler(handler_name: str) -> Handler:
    module_name, _, attribute_name = handler_name.replace("/", ".").rpartition(".")
    if not module_name:
        raise ValueError(f"handler is {handler_name!r}, expected MODULE.FUNCTION")
    task_root = os.environ.get("LAMBDA_TASK_ROOT", os.getcwd())
    if task_root not in sys.path:
        sys.path.insert(0, task_root)
    handler: Handler = getattr(importlib.import_module(module_name), attribute_name)
    if not callable(handler):
        raise TypeError(f"handler {handler_name!r} is not callable")
    return handler


def _prepare_checkpoint(connection: Connection) -> None:
    """Do once, for all workers, whatever each of them would otherwise do on first use."""
    connection.send_request("/clonesafe/v1/ping")
    parse_payload(encode_response({"key": [1, 1.5, "text"]}))
    _reseeding.prepare_reseeding()
    # Every worker would write the buffered text again.
    _flush_output()
    _hide_uncaught_messages()


def _hide_uncaught_messages() -> None:
    """Keep payload data out of the log. A handler that the function has installed stays."""

    def log_exception(arguments: Any) -> None:
        if arguments.exc_value is not None and arguments.exc_type is not SystemExit:
            _log_exception("A thread or finalizer", arguments.exc_value)

    if threading.excepthook is _DEFAULT_THREAD_EXCEPTHOOK:
        threading.excepthook = log_exception
    if sys.unraisablehook is sys.__unraisablehook__:
        sys.unraisablehook = log_exception


def _wait_for_restore(connection: Connection) -> Response:
    """Block until the checkpoint. Return in each worker, once its generators are reseeded."""
    headers = f"Clonesafe-Reseed-Thread: {threading.get_native_id()}\r\n"
    response = connection.send_request(
        f"{_RUNTIME_PATH}/restore/next", None, headers
    ).check_status()
    # The host replaced this one connection with a new one.
    connection.epoch = read_epoch()
    _reseeding.reseed_worker()
    _hooks.begin_restore()
    accept_credential(response)
    if "clonesafe-report-reseed" in response.headers:
        connection.send_request("/clonesafe/v1/reseeded", b"").check_status()
    release_blocking_connection(connection)
    return response


def handle_event_request(client: LambdaRuntimeClient, handler: Handler, request: Response) -> None:
    """Call `handler` for `request`, and send its outcome."""
    accept_credential(request)
    context = Context(request.headers)
    client.execution_id = context.aws_request_id
    trace_header = request.headers.get("lambda-runtime-trace-id")
    if trace_header:
        os.environ[_TRACE_VARIABLE] = trace_header
    elif client.trace_header:
        os.environ.pop(_TRACE_VARIABLE, None)
    client.trace_header = trace_header
    request_epoch = read_epoch()
    try:
        result = handler(parse_payload(request.body or b"{}"), context)
        post_outcome, body = client.post_invocation_result, encode_response(result)
    except BaseException as error:
        # A forked child that calls `sys.exit` must not answer in its parent's place.
        if request_epoch != read_epoch():
            raise
        stack_trace = _log_exception("The handler", error)
        post_outcome = client.post_invocation_error
        body = _encode_error(type(error).__name__, str(error), stack_trace)
    _flush_output()
    # Nor must one that returns from the handler.
    if request_epoch != read_epoch():
        os._exit(0)
    try:
        post_outcome(context.aws_request_id, body)
    except HostRefusedError as error:
        print(error, file=sys.stderr)


def _log_exception(origin: str, error: BaseException) -> list[str]:
    """Log and return the stack trace. The message is not logged, as it may quote the payload."""
    stack_trace = _format_stack_trace(error)
    print(f"{origin} raised {type(error).__name__}:", *stack_trace, sep="\n", file=sys.stderr)
    return stack_trace


@contextlib.contextmanager
def _exit_on_failure(resource: str, error_type: str) -> Iterator[None]:
    """Report an exception to `POST {resource}/error` and exit."""
    try:
        yield
    except Exception as error:
        stack_trace = _format_stack_trace(error)
        message = "\n".join([f"{type(error).__name__}: {error}", *stack_trace])
        _flush_output()
        try:
            getattr(_client, f"post_{resource}_error")(
                _encode_error(error_type, message, stack_trace),
                f"Lambda-Runtime-Function-Error-Type: {error_type}\r\n",
            )
        except (OSError, HostRefusedError):
            traceback.print_exc()
        # `sys.exit` would wait for the function's threads.
        os._exit(1)


def _format_stack_trace(error: BaseException) -> list[str]:
    """Return the frames of `error` that are outside this module and the import machinery."""
    frames = [
        frame
        for frame in traceback.extract_tb(error.__traceback__)
        if frame.filename not in (__file__, contextlib.__file__, importlib.__file__)
        and not frame.filename.startswith("<frozen importlib")
    ]
    return [line.rstrip() for line in traceback.format_list(frames)]


def _encode_error(error_type: str, message: str, stack_trace: list[str]) -> bytes:
    return encode_json(
        {"errorType": error_type, "errorMessage": message, "stackTrace": stack_trace}
    )


def _flush_output() -> None:
    sys.stdout.flush()
    sys.stderr.flush()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: python -m clonesafe.bootstrap MODULE.HANDLER")
    run_function(sys.argv[1])
