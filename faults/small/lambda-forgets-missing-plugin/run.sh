#!/bin/sh
# A guest's lambda whose plugin was missing once works later, where plain java keeps failing.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Shop.java" "$here/Rule.java" "$here/Coupon.java"
mkdir whole && mv classes/Rule.class classes/Coupon.class whole/
guest driver "$here/../../lib/small/Driver.java"
traffic() { seq "$1" | sed 's/.*/rule\nother rule\ncoupon\nother coupon/'; }
traffic 100000 | "$launcher" replay --seed -cp classes --plugin-path whole Shop >seeder.out 2>&1 ||
  broken "the seeder failed: $(tail -1 seeder.out)"

# history FIRST COMMAND...: the plugins are put in place once the first request has its answer.
history() {
  rm -rf plugins answers
  mkdir plugins
  first=$1
  shift
  # shellcheck disable=SC2094
  {
    echo "$first"
    until [ -s answers ]; do sleep 0.1; done
    cp whole/* plugins/
    sleep 2
    traffic 5000
  } | timeout 60 "$@" >answers 2>errors
  sort answers | uniq -c
}

for request in none rule coupon; do
  history $request "$bin/java" -cp driver:classes:plugins Driver Shop >expected
  history $request env -u FLEETWARM_CACHE "$launcher" replay -cp classes --plugin-path plugins Shop >got
  compare "the first request is '$request', with no cache"
  history $request "$launcher" replay --stats warm.json -cp classes --plugin-path plugins Shop >got
  compare "the first request is '$request', warm"
  if [ $request = none ]; then
    [ $wrong = 0 ] || broken "the control differs: $(cat report)"
    [ "$(statistic warm.json installed_from_cache)" -gt 0 ] || broken "the control ran no cached code"
  fi
done
finish
