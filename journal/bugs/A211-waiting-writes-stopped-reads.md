# A211. Writes behind a transaction made every read answer 503

**Found by** the check of a record against the promises.

**Cause.** Writes that waited for the branch could take every place.

**Fix.** Writes leave an eighth of the places to reads. They are not dropped, since a client that has shut its sending side still expects its save.

**Test.** `writes_behind_a_transaction_leave_places_for_reads`
