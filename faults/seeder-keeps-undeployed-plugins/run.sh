#!/bin/sh
# Under G1 a seeder whose C2 is at work unloads no class, if marking takes over two seconds.
. "$(dirname "$0")/../common.sh"
compile classes "$here/Host.java" "$here/Retransformer.java"
compile plugin "$here/Price.java"
# System.gc() then starts the same concurrent cycle as a filling heap does.
jvm="$jvm -Xmx1g -Xms1g -XX:+ExplicitGCInvokesConcurrent -XX:MaxTenuringThreshold=0"
LIMIT=150
export FLEETWARM_OPTIONS='--code plugin'

seeder() {
  timeout "$LIMIT" "$launcher" java --seed -- $jvm "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

plain -cp classes Host 18000000
seeder -cp classes Host 1000
compare "control: a seeder with little live data ($(tail -1 got.err))"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

seeder -cp classes Host 18000000
compare "a seeder with much live data ($(tail -1 got.err); plain java: $(tail -1 expected.err))"
[ "$(awk 'END { print $4 }' got.err)" -gt 2500 ] || echo "note: a cycle takes under 2.5 s here, which may be too short to show it"

printf 'Premain-Class: Retransformer\nCan-Retransform-Classes: true\n' >manifest
"$bin/jar" cfm retransformer.jar manifest
seeder -javaagent:retransformer.jar -cp classes Host 18000000
compare "the same beside an agent that retransforms ($(tail -1 got.err))"
finish
