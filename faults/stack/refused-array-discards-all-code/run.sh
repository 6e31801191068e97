#!/bin/sh
# A caught IllegalAccessError for an array type makes an instance drop all shared code, so a recursion that was served overflows the stack.
# These steps, on the program in this folder:
. "$(dirname "$0")/../refused-access-discards-all-code/run.sh"
