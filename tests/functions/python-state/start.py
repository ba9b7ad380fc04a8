"""Runs the runtime that RUNTIME_MODULE names, as `python -m` does."""

import os
import runpy

if __name__ == "__main__":
    runpy.run_module(os.environ["RUNTIME_MODULE"], run_name="__main__", alter_sys=True)
