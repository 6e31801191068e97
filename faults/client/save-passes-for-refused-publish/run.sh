#!/bin/sh
# KeyedCache.save() says that all is saved, though a value of over 2 MiB was refused and never sent.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java"
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>&1 | tail -1; }

first=$(engine small 2000000) second=$(engine small 2000000)
echo "control, 2,000,000 bytes: the first process: $first; the next: $second"
case "$first/$second" in 'compiled save=""'*/fetched*) ;; *) broken "the control failed" ;; esac
first=$(engine large 2200000) second=$(engine large 2200000)
echo "expected, 2,200,000 bytes: save() gives a reason, or the next process fetches the value"
echo "got: the first process: $first; the next: $second"
case "$first/$second" in
'compiled save=""'*/compiled*) exit 1 ;;
compiled*/*) exit 0 ;;
*) broken "the engine failed" ;;
esac
