#!/bin/sh
# With cached code for its callee only, a recursion mostly overflows the stack at a depth that an instance with an empty cache serves.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/../inlined-frames-overflow-a-recursion/Chain.java"
cold=0 cached=0
for try in 1 2 3 4 5 6 7 8 9 10; do
  instance - -cp classes Chain 3 9000
  grep -q signed got || cold=$((cold + 1))
done
[ $cold -le 1 ] || broken "the control overflowed in $cold of $try runs"
seed -cp classes Chain 3000000 10
for try in 1 2 3 4 5 6 7 8 9 10; do
  warm Chain.sign -cp classes Chain 3 9000
  grep -q signed got || cached=$((cached + 1))
done
echo "expected: about $cold overflows in $try runs, as with an empty cache; got: $cached"
[ $cached -le $((cold + 2)) ]
