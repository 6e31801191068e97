#!/bin/sh
# KeyedCache.save(Long.MAX_VALUE) does not wait at all, and fails on a healthy cache.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/../../lib/clients/Keyed.java" "$here/Engine.java"
engine() { timeout 60 "$bin/java" $jvm -cp "$api:classes" Engine "$1" 2>err; }
got=$(engine 30000)
echo "control, with 30 s: $got"
[ "$got" = saved ] || broken "$(cat err)"
got=$(engine 9223372036854775807)
echo "expected, with Long.MAX_VALUE: saved"
echo "got: $got"
[ "$got" = saved ]
