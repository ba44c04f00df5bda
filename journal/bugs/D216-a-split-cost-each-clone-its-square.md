# D216: A split cost each clone its square

- **Found by:** the review of storage and long histories.
- **Showed:** a history of 2,200 commits took 26 s to clone.
- **Cause:** each ledger was sent as a change to one from the other side of the split.
- **Fix:** it is based on the latest one that it contains.
- **Test:** `each_commit_of_a_split_is_listed_once`.
- **Cost:** a 0.3 clone skips such ledgers, and fetches them one by one.
