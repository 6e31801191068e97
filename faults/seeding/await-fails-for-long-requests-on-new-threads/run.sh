#!/bin/sh
# await fails for a seeder whose few, long requests each run on a new thread.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/Server.java"
under_load thread "python3 '$here/load.py' $((port + 200))" -cp classes Server thread $((port + 200))
finish
