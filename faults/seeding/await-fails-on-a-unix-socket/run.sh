#!/bin/sh
# await fails for a seeder on a Unix socket, with a thread for each short connection.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/Server.java"
under_load unix "python3 '$here/load.py' unix 0" -cp classes Server unix 0
finish
