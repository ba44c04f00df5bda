"""Forked histories: a van whose disk is copied, in a model and on real programs."""
