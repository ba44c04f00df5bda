# A clone answers for its source's dates

**Problem.** A depot's clone takes its source's dates, so that replacing depots one by one keeps old dates readable. The source may be a disk image that has yet to learn what it lost.
The clone then gave old values for the lost time for ever, even after the image had begun to refuse it. A script on real processes showed that.

These options were compared by working through histories. Only the last was built.

| Option | Outcome |
|---|---|
| Inherit no dates | Exact, and 174 lines fewer. But old dates go with the first depot |
| Inherit only the seconds in which the source was running | An image and a depot that was switched off have the same bytes, so every night with the server off would be refused |
| Refuse the time from the source's last step to the clone | It passes the script, but an image may take steps before it is cloned. A quiet fleet also loses days |
| Ask the source for all its lapses at each link | A source that is restored *after* the clone would take away dates that the clone knows well. A retired source says nothing |
| Put the time in each signed step | Exact, but it changes a format that every van stores and passes on |
| The source remembers its heirs, and the clone keeps watch for its ancestors | Chosen |

**The source's part.** It stores the heir and the time before it gives any dates. That moment is in its present history, so a gap lies wholly before it or wholly after.
If the lost work was sealed later, or if the record has gone with the loss, the heir's dates are sound. Otherwise the source tells every depot of the gap in that heir's dates.
Depots pass these records on, and each applies those that name it or a depot that it descends from. There is one for each heir of an image, and ordinary restores make none.

**The clone's part.** A van may bring a mainline that an ancestor signed and that the clone never had. That is usual, since the ancestor goes on merging.
It is evidence only if the van has had it since before the clone was made. The clone then finds the gap from the ledger, as the image would have.

**Wrong guess.** It seemed enough that every commit in that mainline was sealed before the clone. But a van that was away delivers such commits every day, and each would have cost the clone its latest dates.

**Limits.** Bundles do not carry the records. A clone by an earlier release has neither record. A van that got the lost mainline from another van after the clone is evidence only for the image itself.

**Cost.** A van's first news to a depot has one more number, and a source writes one small record for each page of dates.
