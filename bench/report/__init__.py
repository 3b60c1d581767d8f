"""Writes docs/performance.md and bench/results/README.md from the stored benchmark results."""
