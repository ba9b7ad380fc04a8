"""What the command lines of the local and the remote benchmark have in common."""

from __future__ import annotations

import argparse
from collections.abc import Mapping
from dataclasses import fields
from pathlib import Path

from bench.settings import Settings


def parse_file(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file")
    return Path(text).resolve()


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def create_parser(
    program: str, description: str, scenarios: Mapping[str, object]
) -> argparse.ArgumentParser:
    descriptions = (f"  {name:17}{function.__doc__}" for name, function in scenarios.items())
    return argparse.ArgumentParser(
        prog=program,
        description=description,
        epilog="\n".join(["scenarios:", *descriptions]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )


def add_count_option(
    parser: argparse.ArgumentParser, option: str, default: int, description: str
) -> None:
    help_text = f"{description} (default: {default})"
    parser.add_argument(option, type=parse_count, default=default, metavar="N", help=help_text)


def parse_command_line(
    parser: argparse.ArgumentParser, scenarios: Mapping[str, object]
) -> argparse.Namespace:
    arguments = parser.parse_intermixed_args()
    if unknown_names := set(arguments.scenarios) - set(scenarios):
        parser.error(f"unknown scenarios {sorted(unknown_names)}; expected {', '.join(scenarios)}")
    return arguments


def create_settings(arguments: argparse.Namespace) -> Settings:
    names = {field.name for field in fields(Settings)}
    return Settings(**{name: value for name, value in vars(arguments).items() if name in names})
