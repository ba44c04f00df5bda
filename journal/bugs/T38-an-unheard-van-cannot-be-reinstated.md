# T38: the manual offered `--reinstate` for a van that no depot knows

Found by an audit of the operator's tools. e7d3cb9 has it too.

**How it showed.** A depot admitted a van and was lost. The other depot revoked it. `recover --reinstate` for the van, which the manual offered, exited with 3.

**Cause.** A depot stores no certificate of a peer that it refuses, and a ruling can name only a stored one.

**Fix.** The manual was wrong, and now names only the remedy that works: a new key, which keeps the van's work. Storing refused certificates was rejected. A stolen
depot's key can sign any number of them, under the honest van's name too, and the operator could not tell which to reinstate.
