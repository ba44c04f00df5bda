# D227: Garbage kept an attachment out

- **Found by:** the review of attachments and room.
- **Showed:** `attach` was refused until somebody ran `gc`.
- **Cause:** it made room only among attachments.
- **Fix:** it collects first.
- **Test:** `garbage_gives_way_to_an_attachment`.
- **Cost:** None.
