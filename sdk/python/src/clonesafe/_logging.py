"""The log handler that Lambda's runtime gives the root logger."""

from __future__ import annotations

import functools
import logging
import os
import sys
import time
from collections.abc import Callable
from typing import Any

_FORMAT = "[%(levelname)s]\t%(asctime)s.%(msecs)03dZ\t%(aws_request_id)s\t%(message)s"
_LEVEL_NAMES = ("DEBUG", "INFO", "WARN", "WARNING", "ERROR", "FATAL", "CRITICAL")


def install_root_handler(get_execution_id: Callable[[], str]) -> None:
    """Unlike Lambda's handler, this one neither disables `basicConfig` nor duplicates a line."""
    formatter = logging.Formatter(_FORMAT, "%Y-%m-%dT%H:%M:%S")
    formatter.converter = time.gmtime
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(formatter)
    configure_root = logging.basicConfig

    def filter_record(record: logging.LogRecord) -> bool:
        record.__dict__.setdefault("aws_request_id", get_execution_id())
        return handler.formatter is not formatter or not _has_other_output(record, handler)

    @functools.wraps(configure_root)
    def replace_handler(**options: Any) -> None:
        if handler.formatter is formatter:
            logging.root.removeHandler(handler)
        configure_root(**options)

    handler.addFilter(filter_record)
    logging.root.addHandler(handler)
    logging.basicConfig = replace_handler
    level_name = os.environ.get("AWS_LAMBDA_LOG_LEVEL", "").upper().replace("TRACE", "DEBUG")
    if level_name in _LEVEL_NAMES:
        logging.root.setLevel(level_name)


def _has_other_output(record: logging.LogRecord, root_handler: logging.Handler) -> bool:
    """Return whether a handler that the function has installed gets `record`."""
    logger: logging.Logger | None = logging.getLogger(record.name)
    while logger:
        for handler in logger.handlers:
            if handler is not root_handler and not isinstance(handler, logging.NullHandler):
                return True
        logger = logger.parent
    return False
