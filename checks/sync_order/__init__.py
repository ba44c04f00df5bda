"""Checks the order of Larch's writes and syncs, from a trace of its system calls."""
