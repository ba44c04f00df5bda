# R2514. A van refused a save, after reverting saves that had cancelled out

**Found by** the crew model, seed 910000557. No release has this bug.

**How it showed.** A crew changed a key and changed it back in one commit, synced, and reverted that commit. Saving the key's value again was refused until the next sync.

**Cause.** Such a revert marks the key, so that no other decision can uncover the first save. The key is then provisional, and saving it needs some other value that it has had. The van looked only at the commit's net change.

**Fix.** It also looks at the commit's saves.

**Test.** `a_van_can_save_a_key_again_after_reverting_saves_that_cancelled_out`, in the crew model.
