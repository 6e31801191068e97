#!/bin/sh
# A service cannot restart itself with its command line and a shell if an option of the launcher has a bracket.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../added-word-breaks-a-restart/Main.java"
. "$here/../added-word-breaks-a-restart/both.sh"
both 'a name with brackets' 'v1(beta)' 1 line
finish
