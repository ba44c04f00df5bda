"""A fleet whose crews do all that the manual allows, while its operators and its machines do their worst.

The run is a series of rounds: load and faults, then healing, then a checkpoint at which all must agree.
`checks.rules.turmoil` judges the record.
"""
