#!/bin/sh
# A method whose copy of an array checks each element, or has often failed, gets no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
named='--name case'
compile classes "$here/Copies.java"
# Otherwise C2 calls copyOf if it happens to have compiled that first.
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=inline,java.util.Arrays::copyOf"
for method in payload narrow names; do jvm="$jvm -XX:CompileCommand=dontinline,Copies::$method"; done
instance - -cp classes Copies few
build=$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' instance.json)
methods='Copies.payload Copies.narrow Copies.names'

all_can_fail() {
  for method in $methods; do
    "$launcher" inspect --build "$build" "$method(" >entry.txt 2>&1
    grep -q 'the entry of System.arraycopy' entry.txt || return
  done
}

# shellcheck disable=SC2317
all_have_code() {
  for method in $methods; do has_code || return; done
}

# Its first code for each has a trap in place of the slow copy, so this waits for a later entry.
{
  deadline=$(($(date +%s) + 120))
  until all_can_fail || [ "$(date +%s)" -gt "$deadline" ]; do sleep 1; done
  echo
} | "$launcher" java --seed --public '*' --name case -- $jvm -cp classes Copies seed >seeder.out 2>&1 ||
  broken "the seeder failed: $(cat seeder.out)"
all_can_fail || {
  echo "expected: an entry of $method that can fail in System.arraycopy; got: $(head -n 3 entry.txt)"
  exit 1
}

plain -Xint -cp classes Copies few
instance_until all_have_code -cp classes Copies few
compare "good and bad copies in shared code, with their messages, traces and partial results"
finish
