# Each table has a nature

Salvage and widening each kept a list of tables, and salvage's had fallen behind. Four separate answers on each of 170 lines would hide the few that differ, so a table names one `Nature`, which gives all four.
The compiler checks that a `Checked` table waits in one of the same types, and that `Aside` agrees with what the store leaves out of a backup. A restore voids grants by its own code, and a test lists them.

Receipts of imports and check-ins stay `Derived` on purpose. Believing one whose save was lost would skip that save when the file comes again. So does an acceptance that has not merged: the commit is barred again, which `status` shows.
