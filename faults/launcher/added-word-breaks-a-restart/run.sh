#!/bin/sh
# A service cannot restart itself from ProcessHandle if the launcher's word takes its command line past 4 KiB, or has a bracket.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Main.java"
. "$here/both.sh"
both 'about 4,000 bytes under plain java' v1 $((3900 - ${#bin})) list
both 'a name with brackets' 'v1(beta)' 1 line
finish
