# S91. A device took its part for the whole

**Found by** using a device as a crew would.

**How it showed.** A table with no stamps brought back a record that the fleet had deleted, with no `--overwrite`. And a proof from a device could call a key absent that it did not hold.

**Cause.** A device's ledger lists only its own commits, and its tree only its own ranges. The import read the first as all of history, and the proof the second as all of mainline.

**Fix.** Such an import needs `--overwrite`, as on a van that lacks history. A device gives no proofs.
