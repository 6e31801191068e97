#!/bin/sh
# A method whose frame is over twice the interpreter's gets no shared code, though less inlining would give it a small one.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Tall.java"
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Tall::far -XX:CompileCommand=dontinline,Tall::rest"
seed -cp classes Tall 3000000 10
has_entry Tall.walk || {
  echo "expected: an entry of Tall.walk; got: none"
  exit 1
}
plain -Xint -cp classes Tall 3 4000
grep -q signed expected || broken "the interpreter overflows too"
warm Tall.walk -cp classes Tall 3 4000
compare "a chain of 4,000"
finish
