"""Doctored records, which the rules must refuse."""
