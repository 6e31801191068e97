#!/bin/sh
# A request that needs a plugin while its jar is still being copied ends the whole server.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Shop.java"
guest driver "$here/../../lib/small/Driver.java"
mkdir plugin && mv classes/Coupons.class plugin/
"$bin/jar" cf whole.jar -C plugin . || broken "no jar"
head -c 200 whole.jar >half.jar
printf 'optional\ndirect\nother\n' >requests

for jar in absent.jar whole.jar half.jar; do
  "$bin/java" -cp driver:classes:$jar Driver Shop <requests >expected
  served -cp classes --plugin-path $jar Shop >got
  # Any LinkageError will do.
  sed -i 's/^! java.lang.\(NoClassDefFound\|ClassFormat\|Linkage\)Error$/! a LinkageError/' expected got
  [ $jar = half.jar ] || cmp -s expected got || broken "the control differs: $(cat got)"
  compare "$jar"
done
finish
