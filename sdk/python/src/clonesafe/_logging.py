"""Lambda's log format and level, for records that no handler of the function gets."""

from __future__ import annotations

import functools
import logging
import os
import time
from collections.abc import Callable
from typing import Any

_FORMAT = "[%(levelname)s]\t%(asctime)s.%(msecs)03dZ\t%(aws_request_id)s\t%(message)s"
_LEVEL_NAMES = ("DEBUG", "INFO", "WARN", "WARNING", "ERROR", "FATAL", "CRITICAL")


class _RootHandlers(list[logging.Handler]):
    """Code for Lambda reads `handlers[0]` without adding a handler first."""

    def __getitem__(self, index: Any) -> Any:
        if index == 0 and not self:
            logging.basicConfig()
        return super().__getitem__(index)


def configure_default_handlers(get_execution_id: Callable[[], str]) -> None:
    """Add no root handler: setup code that finds one omits its own, which may mask data."""
    formatter = logging.Formatter(_FORMAT, "%Y-%m-%dT%H:%M:%S")
    formatter.converter = time.gmtime
    configure_root = logging.basicConfig

    def add_execution_id(record: logging.LogRecord) -> bool:
        record.__dict__.setdefault("aws_request_id", get_execution_id())
        return True

    def configure_handler(handler: logging.Handler) -> None:
        handler.setLevel(logging.NOTSET)
        handler.setFormatter(formatter)
        handler.addFilter(add_execution_id)

    # Functions such as `logging.info` call this without options.
    @functools.wraps(configure_root)
    def configure_with_default_format(**options: Any) -> None:
        is_default = not options and not logging.root.handlers
        configure_root(**options)
        if is_default:
            configure_handler(logging.root.handlers[0])

    if logging.lastResort:
        configure_handler(logging.lastResort)
    logging.root.handlers = _RootHandlers(logging.root.handlers)
    logging.basicConfig = configure_with_default_format
    level_name = os.environ.get("AWS_LAMBDA_LOG_LEVEL", "").upper().replace("TRACE", "DEBUG")
    if level_name in _LEVEL_NAMES:
        logging.root.setLevel(level_name)
