#!/bin/sh
# A seeder's exit stops its busy daemons one by one, so the last of them work on for seconds, where plain java stops all at once.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"
core=$(cut -d ' ' -f 39 /proc/self/stat) # Cases that ran at once would all meet on a fixed one.
taskset -pc "$core" $$ >/dev/null || broken "it cannot keep to one core"
LIMIT=600 plain -cp classes Job
printf 'done\nexit 0\n' | cmp -s - expected || broken "plain java differs: $(cat expected expected.err)"
"$launcher" java --seed --name case -- $jvm -cp classes Job </dev/null >got 2>got.err
echo "exit $?" >>got
compare "120 busy daemons on one core"
finish
