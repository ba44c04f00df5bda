"""Checks Larch's promises from outside: see docs/promises.md."""
