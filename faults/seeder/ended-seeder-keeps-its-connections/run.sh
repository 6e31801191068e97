#!/bin/sh
# A seeder that has ended keeps its sessions at servers, its Unix sockets and its pipes, so a database keeps its locks.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Leader.java"
python3 "$here/peers.py" "$node" "$bin/java" $jvm -cp classes Leader >expected 2>got.err || broken "$(cat got.err)"
! grep -q alive expected || broken "plain java did not end: $(cat expected)"
python3 "$here/peers.py" "$node" "$launcher" java --seed -- $jvm -cp classes Leader >got 2>got.err || broken "$(cat got.err)"
compare "while the seeder waits for a cache that is paused"
finish
