#!/bin/sh
# Checking a claim interns a literal that the service has not reached, which changes what intern() returns.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Names.java"
seed -cp classes Names busy with

plain -cp classes Names calm with
instance Names.state -cp classes Names calm with
compare "control: a word that no shared code has"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -cp classes Names calm over
instance Names.state -cp classes Names calm over
compare "a word that is a literal on a path not yet taken"

plain -cp classes Names overdrawn over
instance Names.state -cp classes Names overdrawn over
has_code || broken "no cached code ran"
compare "once the path has been taken, the code goes in"
finish
