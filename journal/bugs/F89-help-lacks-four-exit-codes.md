# F89. The help lacked four exit codes

**Found by** following the manual against the program.

**How it showed.** `larch --help` listed the exit codes up to 9, though commands exit with 10 to 13 too. It named no revision by date. Those were only in a list of commands that was kept by hand. `conflicts` also refused `-n`, which every other listing takes.

**Fix.** The help has them all, `conflicts` takes `-n`, and the list is generated from the help.

**Tests.** `checks/tests/test_the_command_reference_is_current.py`.
