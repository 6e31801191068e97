#!/bin/sh
# await fails for a seeder that takes its requests from a Unix socket with recv.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/Server.java"
under_load recv "python3 '$here/load.py' recv.socket" --enable-native-access=ALL-UNNAMED -cp classes Server recv
finish
