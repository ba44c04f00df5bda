"""Checks Larch's promises from outside: see README.md in this folder."""
