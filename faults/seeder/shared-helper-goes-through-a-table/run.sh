#!/bin/sh
# A helper gets many classes, but one from each caller. The callers' shared code calls through a table all the same.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Callers.java"
compile classes "$here/later/Lost.java"
seed -XX:Tier3LoadFeedback=100000 -XX:TieredCompileTaskTimeout=1000000 \
  -Xlog:nmethod+install:file=compiles.log:none:filecount=0 -cp classes Callers compiles.log

# inlined CALLER: the classes whose method is in the caller's entry.
inlined() {
  if has_entry "Callers.$1"; then
    echo "$1: $(grep -oE '(Triangle|Square|Passing|Lost|Secretive)[^ ]*\.sides' entry.txt | sort -u | xargs)"
  else
    echo "$1 has no entry"
  fi
}
printf '%s\n' 'the passing class is unloaded' 'ofTriangle: Triangle.sides' 'ofSquare: Square.sides' 'ofNameless: ' 'ofPassing: Square.sides' 'ofLost: ' 'ofSecretive: ' >expected
{
  grep 'passing class' seeder.out
  for caller in ofTriangle ofSquare ofNameless ofPassing ofLost ofSecretive; do inlined $caller; done
} >got
compare "what the seeder has inlined"

plain -cp classes Callers
warm Callers.ofTriangle -Xlog:deoptimization=debug:file=traps.log:none:filecount=0 -cp classes Callers
grep -E 'Callers\.(sides|ofTriangle)\(' traps.log >>got
compare "receivers that the seeder never saw there"
finish
