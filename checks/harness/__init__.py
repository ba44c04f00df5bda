"""Runs real replicas and clients, and records what they say."""
