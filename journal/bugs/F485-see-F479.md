# F485

It shares its cause and its fix with [F479](F479-changes-under-an-open-editor.md).
