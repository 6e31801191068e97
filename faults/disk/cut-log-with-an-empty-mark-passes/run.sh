#!/bin/sh
# If the commit mark is emptied and the log is cut, a lone node starts as whole and calls saved entries absent.
LEAVES_AN_EMPTY_MARK=yes exec "$(dirname "$0")/../cut-log-without-its-mark-passes/run.sh" "$@"
