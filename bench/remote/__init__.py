"""The benchmark of an existing cluster on separate machines. See docs/evaluating/performance.md."""
