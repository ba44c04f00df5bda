# S110. Four sides that seemed needless, around doubted writes

Each is a history in the crew model's `rare_meetings_end_right.rs`, with its end pinned.

| Seed | Cause | Fix |
|---|---|---|
| 91019071 | A crew made a record and replaced it with a text, before it sealed. Neither the absence nor the text has the record's fields, so the stint counted them as returned, and doubted its twin's write | A field with no object to be in is not returned |
| 91043618 | The oracle. A doubt added a side with no write to the key, and the oracle still required the next save to be a put-back | It goes by mainline's value: see [S93](S93-a-date-is-misread-around-a-write-off.md) |
| 92024843 | The oracle. The original's import added the image's value as a side, and the oracle took that for writing the same value | A row that opens a conflict saves the whole conflict, so the two do not agree, and the doubt is required |
| 91046198 | The oracle. It doubted another crew's commit because a merge of it was undone. A commit can disown only its own author's | The model gives that word only for the crew's own commits |
