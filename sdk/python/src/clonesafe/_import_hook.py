"""Configures a standard module without importing it into images that do not use it."""

from __future__ import annotations

import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType


def call_after_import(module_name: str, callback: Callable[[], None]) -> None:
    """Call `callback` once the top-level module `module_name` has been imported."""

    class Finder:
        def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
            spec = PathFinder.find_spec(name) if name == module_name else None
            if spec and spec.loader:
                execute_module = spec.loader.exec_module

                def execute_and_call(module: ModuleType) -> None:
                    execute_module(module)
                    if module.__name__ == module_name:
                        callback()

                spec.loader.exec_module = execute_and_call  # type: ignore[method-assign]
            return spec

    if module_name in sys.modules:
        callback()
    else:
        sys.meta_path.insert(0, Finder())
