"""The SDK's exceptions."""


class NotWorkerProcessError(RuntimeError):
    """The calling process has no generation of its own."""

    def __init__(self) -> None:
        super().__init__(
            "this process has no generation: it was not started by clonesafe.bootstrap, or it is "
            "a child of a worker. Make the call in the worker process."
        )


class HostRefusedError(RuntimeError):
    """The host answered a call with the HTTP error `status`."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(f"the host refused the call with status {status}: {message}")
        self.status = status
