"""Returns a value of each generator. Initialization has used them all."""

import importlib
import os

modules = [importlib.import_module(f"draw_{name}") for name in os.environ["MODULES"].split()]


def handler(event: object, context: object) -> dict[str, str]:
    return {name: str(value) for module in modules for name, value in module.draw_values().items()}


handler(None, None)
