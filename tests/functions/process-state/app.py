"""Creates the state that STATE names during initialization, and reports on it in a worker."""

import importlib
import os

state = importlib.import_module(os.environ["STATE"])


def handler(event, context):
    return state.report()
