#!/bin/sh
# After one StackOverflowError within Fact.changed(), a ledger never discards code again, whichever fact changes.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java" "$here/../../lib/clients/Keyed.java"
engine() { "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>err; }
[ -z "$(engine seed)" ] || broken "not saved: $(cat err)"
[ "$(engine 100 true)" = 'cached code, fee 35' ] || broken "the control without an overflow failed"
[ "$(engine 1000000000 false)" = 'cached code, a script failed, fee 35' ] ||
  broken "the control with an overflow elsewhere failed"
echo 'cached code, a script failed, fee 35' >expected
for try in 1 2 3; do
  engine 1000000000 true >got
  compare "a runaway script spends credit, and later the fee changes (try $try)"
done
finish
