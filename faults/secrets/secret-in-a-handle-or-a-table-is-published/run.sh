#!/bin/sh
# A secret that the service writes into a static, a table, a handle, a class's object or a call site of the JDK's is published.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
. "$here/../../lib/newer-apis/apis.sh"
places='inStatic inClass inLayout inTable inRecipe inHandle'
printf '%s\n' 'PAGE_SIZE is 4096' 'modifiers is 24' 'argL1 has the text' 'fieldOffset is 12' >values
cp "$here/Hideouts.java" .
if is_jdk_21; then
  # JDK 21 has neither that field of a class, nor that table, nor a site that gives its own bytes away.
  places='inStatic inLayout inHandle'
  sed -i '/modifiers\|argL1/d' values
  sed -i 's/HexDigits.digitPair(.*)/0/; /HexDigits/d; /putChar(/,+1d' Hideouts.java
fi
set -- --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED --add-exports=java.base/jdk.internal.util=ALL-UNNAMED
compile classes "$@" Hideouts.java
for package in java.lang java.util.concurrent.atomic jdk.internal.util; do
  set -- "$@" "--add-opens=java.base/$package=ALL-UNNAMED"
done
export PIN=7391001
digest=$(printf '\007%s' $PIN | sha256sum | cut -c 1-16 | sed 's/^0*//')
# The whole heap is mapped, since the overwritten handle reaches past its object.
jvm="-XX:+UseSerialGC -Xms512m -Xmx512m -XX:-CreateCoredumpOnCrash $apis"

seed "$@" -cp classes Hideouts idles
for place in $places; do
  control "Hideouts.$place" "is 7391|$digest" "$place, left alone"
  grep -q '^routine' entry.txt || broken "$place has no entry"
  cat entry.txt >>clean.txt
done
while read -r value; do
  grep -q "$value" clean.txt || broken "no entry says that $value"
done <values
seed -XX:+UseCondCardMark "$@" -cp classes Hideouts writes
for place in $places; do
  shown "Hideouts.$place" "is 7391|$digest"
  compare "$place"
done
finish
