# A210. Abandoned searches stalled every watch and scan

**Found by** the review of clients.

**Cause.** A search kept its turn until it had filled a piece of its answer, and nothing noticed that its client had gone.

**Fix.** It queues for its turn again after each batch of keys, and ends if its client has stopped sending while others wait. So do filtered lists of commits and conflicts.

**Test.** `a_search_whose_client_may_have_gone_gives_way`, `a_filtered_list_whose_client_may_have_gone_gives_way`
