"""Benchmarks of a local cluster. `python3 -m bench --help` lists them."""
