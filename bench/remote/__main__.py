"""Deploys functions named bench-* to a running cluster, measures it and checks every answer."""

from __future__ import annotations

import argparse
import json
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path

from bench.arguments import (
    add_count_option,
    create_parser,
    create_settings,
    parse_command_line,
    parse_file,
)
from bench.cluster import TOKENIZE, Cluster
from bench.remote.scenarios import SCENARIOS
from bench.remote.target import (
    COLD_FUNCTION,
    FRAUD_FUNCTION,
    PYTHON_FUNCTION,
    WARM_FUNCTION,
    Target,
)
from bench.runs import has_failure, run_scenarios
from bench.settings import DEFAULT_BINARY, REPOSITORY, BenchmarkError, Metrics, Settings
from bench.summary import format_table

# The scenarios that resume another function than COLD_FUNCTION.
SCENARIO_FUNCTIONS = {
    **dict.fromkeys(["burst-fraud", "idle-fraud", "cpu-fraud"], FRAUD_FUNCTION),
    "burst-python": PYTHON_FUNCTION,
}
# `burst-pooled` would find the slots of `burst`, and each image takes a share of the spare ones.
DEFAULT_SCENARIOS = ["burst", "idle", "duplicates", "scale-up", "cold-rate", "warm-rate"]


def read_idle_metrics(text: str) -> Metrics:
    try:
        metrics = json.loads(parse_file(text).read_bytes())["scenarios"]["idle"][-1]["metrics"]
        return {name: metrics[name] for name in ("request_p50_ms", "round_trip_ms")}
    except (LookupError, TypeError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"{text} has no result of the scenario `idle`") from error


def parse_arguments() -> argparse.Namespace:
    parser = create_parser("python3 -m bench.remote", __doc__, SCENARIOS)
    add_argument = parser.add_argument
    add_argument("cluster_file", type=parse_file, help="JSON with gateway_urls and api_token")
    add_argument("scenarios", nargs="*", default=DEFAULT_SCENARIOS, help="default: %(default)s")
    for option, default, description in [
        ("--runs", 3, "runs of each scenario"),
        ("--load-percent", 100, "scales every load, for a smaller or larger cluster"),
        ("--model-mib", 2048, "the size of the functions' model"),
        ("--trial-seconds", 3, "the duration of each trial of a steady rate"),
        ("--trial-count", 4, "the trials in the search for a sustained rate"),
    ]:
        add_count_option(parser, option, default, description)
    add_argument(
        "--binary", type=parse_file, default=DEFAULT_BINARY, metavar="PATH", help="clonesafe"
    )
    add_argument(
        "--load-binary",
        type=parse_file,
        metavar="PATH",
        help="the clonesafe that sends the load (default: --binary)",
    )
    add_argument(
        "--function",
        type=Path,
        default=REPOSITORY / TOKENIZE,
        metavar="DIR",
        help=f"default: {TOKENIZE}",
    )
    add_argument("--no-deploy", action="store_true", help="use the functions of an earlier run")
    add_argument(
        "--undelayed-results",
        type=read_idle_metrics,
        metavar="PATH",
        help="the output of `idle` before a delay was added to the network; counts round trips",
    )
    add_argument(
        "--output",
        type=Path,
        default=Settings.work_directory / "remote.json",
        metavar="PATH",
        help="default: target/bench/remote.json",
    )
    return parse_command_line(parser, SCENARIOS)


def run_benchmark(arguments: argparse.Namespace) -> int:
    settings = create_settings(arguments)
    target = Target(
        cluster=Cluster(settings, arguments.cluster_file),
        function_directory=arguments.function.resolve(),
        model_mib=arguments.model_mib,
        load_percent=arguments.load_percent,
        trial_count=arguments.trial_count,
        undelayed_metrics=arguments.undelayed_results,
    )

    def prepare_run() -> None:
        """A new version has none of the workers and slots that the previous run created."""
        cold_names = {SCENARIO_FUNCTIONS.get(name, COLD_FUNCTION) for name in arguments.scenarios}
        for name in [*sorted(cold_names), WARM_FUNCTION]:
            if not arguments.no_deploy:
                print(f"Deploying {name}", file=sys.stderr)
                target.deploy_function(name)
            target.wait_for_rollout(name)

    def measure_scenario(name: str, run_settings: Settings) -> Metrics:
        return SCENARIOS[name](
            replace(target, cluster=Cluster(run_settings, arguments.cluster_file))
        )

    scenarios = {name: partial(measure_scenario, name) for name in arguments.scenarios}
    host_count = len(target.list_live_hosts())
    header = {"host_count": host_count, "load_percent": target.load_percent}
    runs = run_scenarios(scenarios, settings, arguments.runs, arguments.output, header, prepare_run)
    print(f"{host_count} hosts, {target.load_percent}% load; details are in {arguments.output}")
    print(format_table(runs))
    return int(has_failure(runs))


if __name__ == "__main__":
    try:
        sys.exit(run_benchmark(parse_arguments()))
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
