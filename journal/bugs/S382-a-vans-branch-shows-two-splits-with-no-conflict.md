# S382. A van's branch shows two splits of a lot, with no conflict

**Open.** The rule `land_is_covered_once` found it, in 4 of the first 25 turmoils of features.

Two crews choose differently among rival splits, and then do so again. A van that hears of the other's second choice before its own has merged shows all four pieces,
with no conflict. One device showed no piece at all. Mainline is right, and so is the branch once its choice has merged.

The likely cause is that a branch goes by values. Its pending choice seems to replace the side of the lineage that the other crew has kept since, while that crew's pieces come with mainline. No fix has been tried.

`checks/open_bugs/a-pending-choice-hides-a-rival-split.sh` shows it, and the rule `a_pending_choice_hides_no_rival` reports it as a known issue.
