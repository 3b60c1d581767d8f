"""Writes docs/performance.md from the stored benchmark results."""
