#!/bin/sh
# After one request met a half-copied plugin, a warm instance answers requests that a cache-free one and plain java fail.
# shellcheck disable=SC2094
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/src/Shop.java" "$here/src/geo/Zone.java"
mkdir whole && mv classes/geo whole/
guest driver "$here/../../lib/small/Driver.java"
traffic() { seq "$1" | sed 's/.*/o 1000\nq 1000/'; }
traffic 300000 | "$launcher" replay --seed -cp classes --plugin-path whole Shop >seeder.out 2>&1 ||
  broken "the seeder failed: $(tail -1 seeder.out)"

# history STATE COMMAND...: the first request finds the plugin's file "whole", "absent" or "half" there. Then the copy ends.
history() {
  rm -rf plugins answers
  mkdir -p plugins/geo
  if [ "$1" = half ]; then head -c 60 whole/geo/Zone.class >plugins/geo/Zone.class; fi
  if [ "$1" = whole ]; then cp whole/geo/Zone.class plugins/geo/; fi
  shift
  {
    echo 'q 1000'
    until [ -s answers ]; do sleep 0.1; done
    cp whole/geo/Zone.class plugins/geo/
    sleep 2
    traffic 5000
  } | timeout 60 "$@" >answers 2>errors
  sort answers | uniq -c
}

for state in whole absent half; do
  history $state "$bin/java" -cp driver:classes:plugins Driver Shop >plain
  history $state env -u FLEETWARM_CACHE "$launcher" replay -cp classes --plugin-path plugins Shop >expected
  history $state "$launcher" replay --stats warm.json -cp classes --plugin-path plugins Shop >got
  [ "$(statistic warm.json entries_received)" -gt 0 ] || broken "the instance got no entries: $(cat errors)"
  if [ $state = whole ]; then
    [ "$(statistic warm.json installed_from_cache)" -gt 0 ] || broken "the control ran no cached code: $(cat warm.json)"
  fi
  if [ $state != half ]; then cmp -s expected got || broken "the control differs: $(cat got)"; fi
  compare "the plugin is $state at the first request; expected is the cache-free run"
  sed 's/^/java:     /' plain >>report
done
finish
