# D226: A killed attach left garbage

- **Found by:** the review of attachments and room.
- **Showed:** its partial file outlasted `gc`, and saves that needed the room.
- **Cause:** only `serve` and `attach` swept.
- **Fix:** so do collecting and making room.
- **Test:** `a_collection_frees_what_a_killed_attach_left`.
- **Cost:** None.
