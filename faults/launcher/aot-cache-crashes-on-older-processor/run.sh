#!/bin/sh
# With an AOT cache that is made as in deploy/service.Dockerfile, a start on a processor without AVX-512 dies of SIGILL if the image was built on one with it.
# It can crash only with AVX-512 here, so it also asks the JVM for the cache's machine code.
# It needs qemu-x86_64 (Debian's qemu-user) to stand for the older processor.
. "$(dirname "$0")/../../lib/common.sh"
command -v qemu-x86_64 >/dev/null || broken "there is no qemu-x86_64"
# The JVM never compiles a method of over 8,000 bytes, so compiled code calls it through an adapter.
{
  echo 'class Tariff { static int price(int i) { switch (i % 1000) {'
  seq 0 999 | sed 's/.*/case &: return i + &;/'
  echo 'default: return 0; } } }'
} >Tariff.java
compile classes "$here/Orders.java" Tariff.java
"$bin/jar" cfe orders.jar Orders -C classes .
jvm='-XX:+UseG1GC -Xmx128m -XX:-CreateCoredumpOnCrash'
recipe=$(sed -n 's/^RUN java -XX:AOTCacheOutput=[^ ]* \(.*\) .$/\1/p' "$here/../../../deploy/service.Dockerfile")
"$bin/java" $jvm -XX:AOTCacheOutput=orders.aot $recipe -jar orders.jar >prepare.log 2>&1 || broken "$(cat prepare.log)"

holds_code() { "$bin/java" $jvm "-XX:AOTCache=$1" '-Xlog:aot+codecache*=debug' -jar orders.jar | grep -Eq 'Loaded [1-9][0-9]* AOT code entries'; }
"$bin/java" $jvm -XX:AOTCacheOutput=plain.aot -jar orders.jar >plain.log 2>&1 || broken "$(cat plain.log)"
holds_code plain.aot || broken "the control failed: the JDK's own cache shows no machine code"
echo 'no machine code' >expected
if holds_code orders.aot; then echo 'machine code'; else echo 'no machine code'; fi >got
compare 'what the cache holds'

mkdir -p older/bin
printf '#!/bin/sh\nexec qemu-x86_64 -cpu Haswell "%s/java" "$@"\n' "$bin" >older/bin/java
chmod +x older/bin/java
older() {
  JAVA_HOME=$work/older timeout 60 "$@" $jvm -jar orders.jar </dev/null >all 2>err
  status=$?
  grep -E '^total|^#  SIG|^# [vVJjC] ' all | sed 's/ at pc.*//; s/ 0x.*//'
  echo "exit $status"
}

older older/bin/java >expected
grep -q '^exit 0' expected || broken "plain java failed: $(cat all err)"
older "$launcher" java -- >got
cmp -s expected got || broken "the control failed: $(cat all err)"
compare "control: the older processor, without the cache"
for try in 1 2 3; do
  older "$launcher" java -- -XX:AOTCache=orders.aot -Xlog:class+load:file=loads.log::filecount=0 >got
  grep -q 'Orders source: shared objects file' loads.log || broken "the cache was not used: $(cat err)"
  compare "the older processor, with the cache, try $try"
done
finish
