"""The independent fault check. docs/guarantees.md describes it."""
