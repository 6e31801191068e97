#!/bin/sh
# A method whose copy of an array checks each element, or has often failed, gets no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Copies.java"
jvm="$jvm -XX:CompileCommand=quiet"
for method in payload narrow names; do jvm="$jvm -XX:CompileCommand=dontinline,Copies::$method"; done
seed_public -cp classes Copies 3000000
plain -Xint -cp classes Copies 30

# shellcheck disable=SC2317
all_have_code() {
  for method in Copies.payload Copies.narrow Copies.names; do has_code || return; done
}

for method in Copies.payload Copies.narrow Copies.names; do
  "$launcher" inspect --build "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" "$method(" >entry.txt 2>&1
  grep -q 'the entry of System.arraycopy' entry.txt || {
    echo "expected: an entry of $method that can fail in System.arraycopy; got: $(head -n 3 entry.txt)"
    exit 1
  }
done
instance_until all_have_code -cp classes Copies 30
compare "good and bad copies in shared code, with their messages, traces and partial results"
finish
