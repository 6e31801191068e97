#!/bin/sh
# A hot recursion that catches a failed cast overflows the stack in seeders and instances, at a depth that warm plain java handles.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Cells.java"
seed -cp classes Cells numbers
plain -cp classes Cells numbers
warm Cells.total -cp classes Cells numbers
control "with no failed cast"

# A flag makes this another build, so that it has only the second seeder's code.
jvm="$jvm -XX:+UseCondCardMark"
seed -cp classes Cells texts
plain -cp classes Cells texts
grep -q total expected || broken "plain java overflows too"
{ cat seeder.out && echo "exit 0"; } >got
compare "a seeder, with a text in every second cell"
warm Cells.total -cp classes Cells texts
compare "an instance, with the same"
finish
