#!/bin/sh
# A secret that the service writes into a static final through a method handle is published.
. "$(dirname "$0")/../../lib/common.sh"
named='--name case'
export PIN=918273
echo "0 lines with the secret" >expected
for way in unsafe handle; do
  echo "class Of_$way {}" >Mark.java
  compile $way "$here/Door.java" Mark.java
  seed -Dsun.misc.unsafe.memory.access=allow --add-opens java.base/java.lang.invoke=ALL-UNNAMED -cp $way Door $way
  "$launcher" inspect --name case Lock.opens >entry 2>&1 && grep -q 'has the bytecode' entry || broken "$(cat entry)"
  echo "$(grep -c $PIN entry) lines with the secret" >got
  compare "written by $way"
  [ $way = handle ] || [ "$wrong" = 0 ] || broken "the control failed: $(cat entry)"
done
finish
