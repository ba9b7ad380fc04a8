"""Selects the after-restore hooks of one handler, in a test process that has loaded several."""

from __future__ import annotations

import ast
import importlib.util
import sys
import sysconfig

from . import _hooks

# A module registers its hooks only at its first import. Each hook is listed with the handler's
# module whose Worker has found it.
_known_hooks: list[tuple[str, _hooks.Hook]] = []


def collect_after_restore_hooks(module_name: str) -> list[_hooks.Hook]:
    """Take the hooks that no Worker has run yet, and return all those of `module_name`."""
    aws_registrations = _hooks._get_aws_registrations("get_after_restore")
    new_hooks = [*_hooks._after_restore_hooks, *map(_hooks._bind_arguments, aws_registrations)]
    _known_hooks.extend((module_name, hook) for hook in new_hooks)
    _hooks._after_restore_hooks.clear()
    aws_registrations.clear()
    imported_names: set[str] = set()
    _add_imports(module_name.replace("/", "."), imported_names)
    return [
        hook
        for owner, hook in _known_hooks
        if owner == module_name
        or getattr(_hooks._remove_arguments(hook), "__module__", None) in imported_names
    ]


def _add_imports(name: str, names: set[str]) -> None:
    """Add `name`, its packages, and what it imports unless it is an installed library."""
    if name in names or (module := sys.modules.get(name)) is None:
        return
    names.add(name)
    _add_imports(name.rpartition(".")[0], names)
    path = getattr(module, "__file__", None) or ""
    library_paths = tuple(map(sysconfig.get_path, ("stdlib", "purelib", "platlib")))
    if not path.endswith(".py") or path.startswith(library_paths):
        return
    with open(path, "rb") as file:
        tree = ast.parse(file.read())
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            for alias in node.names:
                _add_imports(alias.name, names)
        elif isinstance(node, ast.ImportFrom) and (module.__package__ or not node.level):
            relative_name = "." * node.level + (node.module or "")
            parent = importlib.util.resolve_name(relative_name, module.__package__)
            for imported_name in [parent, *(f"{parent}.{alias.name}" for alias in node.names)]:
                _add_imports(imported_name, names)
