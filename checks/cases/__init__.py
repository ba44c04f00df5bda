"""Single cases whose right result is known exactly. Each has a fleet of its own."""
