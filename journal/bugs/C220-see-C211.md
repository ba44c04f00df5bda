# C220

It shares its cause and its fix with [C211](C211-a-bundles-luggage-came-before-its-news.md).
