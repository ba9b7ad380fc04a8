"""The scenarios by name. Each starts its own cluster, and its docstring is its help text."""

from __future__ import annotations

from typing import Callable

from bench.scenarios import (
    cells,
    endurance,
    failover,
    fleet,
    languages,
    latency,
    messages,
    operations,
    sql,
    throughput,
)
from bench.settings import Metrics, Settings

SCENARIOS: dict[str, Callable[[Settings], Metrics]] = {
    "burst": latency.measure_burst,
    "burst-fraud": latency.measure_fraud_burst,
    "burst-python": latency.measure_python_burst,
    "burst-no-spare": latency.measure_unprepared_burst,
    "idle": latency.measure_idle_resume,
    "cold": latency.measure_cold_request,
    "sustained-8": throughput.measure_confined_cold_rate,
    "sustained-all": throughput.measure_cold_rate,
    "python": latency.measure_python_example,
    "java": languages.measure_java_burst,
    "node": languages.measure_node_burst,
    "warm-ha": throughput.measure_warm_rate,
    "warm-ha-recycled": throughput.measure_warm_rate_with_recycled_wal,
    "aws": latency.measure_aws_runtimes,
    "sizes": latency.measure_image_sizes,
    "unique": endurance.measure_unique_resumes,
    "spike": throughput.measure_spike,
    "overload": throughput.measure_overload,
    "starvation": throughput.measure_starvation,
    "operations": operations.measure_operations,
    "fairness": fleet.measure_fairness,
    "failover": failover.measure_failover,
    "node-kills": failover.measure_node_kills,
    "node-pauses": failover.measure_node_pauses,
    "fleet": fleet.measure_fleet,
    "cells": cells.measure_scaling,
    "cell-loss": cells.measure_cell_loss,
    "sql-staged": sql.measure_staged,
    "sql": sql.measure_endpoint,
    "sql-unnamed": sql.measure_unnamed_endpoint,
    "sql-pgbouncer": sql.measure_pgbouncer,
    "messages": messages.measure_messages,
    "sql-ratio": sql.compare_peak_rates,
    "drift": endurance.measure_drift,
}
