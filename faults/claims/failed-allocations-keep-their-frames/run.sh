#!/bin/sh
# An OutOfMemoryError lacks its top frames wherever C2 made an allocation of a call. A JVM gives only its first four a trace.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Copies.java"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Copies::make -cp classes"

all_have_code() {
  for name in cloned range reflected joined built; do
    method=Copies.$name
    has_code || return
  done
}

seed Copies 200000 ''
for ways in crfcr jbjbj; do
  plain Copies 20 $ways
  grep -q 'at .java' expected || broken "plain java has room: $(cat expected expected.err)"
  instance_until all_have_code Copies 20 $ways
  compare "the ways $ways"
done
finish
