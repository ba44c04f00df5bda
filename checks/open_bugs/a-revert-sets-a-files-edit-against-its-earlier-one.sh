#!/bin/bash
# F3100. The same story, with a last value that the file has never had. Right: that value stands alone.
# Larch keeps it, but in a conflict with the crew's own earlier edit.
AGREED=farm exec "$(dirname "$0")/a-revert-takes-a-value-that-a-file-had-before.sh"
