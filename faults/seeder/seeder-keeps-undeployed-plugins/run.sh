#!/bin/sh
# Under G1 a seeder whose C2 is at work unloads no class, if marking takes over two seconds.
. "$(dirname "$0")/../../lib/common.sh"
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

is_shown() { [ "$wrong" = 1 ] || [ "$(awk 'END { print $4 }' got.err)" -gt 2500 ]; }

plain -cp classes Host 18000000
seeder -cp classes Host 1000
compare "control: a seeder with little live data ($(tail -1 got.err))"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

# A quick machine needs more live data.
for gigabytes in 1 2 4 8; do
  links=$((gigabytes * 18000000)) heap="-Xmx${gigabytes}g -Xms${gigabytes}g"
  seeder $heap -cp classes Host $links
  compare "a seeder with $links live objects ($(tail -1 got.err); plain java with 18000000: $(tail -1 expected.err))"
  if is_shown; then break; fi
done
is_shown || broken "marking is too quick here: $(cat report)"

printf 'Premain-Class: Retransformer\nCan-Retransform-Classes: true\n' >manifest
"$bin/jar" cfm retransformer.jar manifest
seeder $heap -javaagent:retransformer.jar -cp classes Host $links
compare "the same beside an agent that retransforms ($(tail -1 got.err))"
finish
