# H204: A clone dated old commits as new

- **Found by:** the review of storage and long histories.
- **Showed:** `log --since` listed nearly all of history under the day of the clone.
- **Cause:** only the first arrival counted as the clone, which may follow many steps.
- **Fix:** [the timeline](../a-replica-knows-which-dates-it-can-vouch-for.md) has the clone's last arrival, and the first night begins after it.
- **Test:** `a_clone_that_follows_steps_takes_none_of_them_for_news`.
- **Cost:** clones that earlier releases made stay as they are.
