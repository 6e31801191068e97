#!/bin/sh
# With libfleetwarm.so in LD_PRELOAD, a program that fleetwarm cannot serve does not run as before.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
ours=$installed/lib/libfleetwarm.so

# both TITLE LINES COMMAND...: fleetwarm may write so many lines to standard error.
both() {
  name=$1 lines=$2
  shift 2
  env ${other:+"LD_PRELOAD=$other"} "$@" </dev/null >expected 2>expected.err
  echo "exit $?" >>expected
  try "$name" env "LD_PRELOAD=$preload" "$@"
  [ "$(wc -l <got.err)" = "$lines" ] || { echo "expected $lines lines, got: $(cat got.err)" >>report && wrong=1; }
}

other='' preload=$ours
both 'a shell' 0 sh -c 'echo hello; exit 4'
both 'a tool of the JDK' 0 "$bin/jar" tf app.jar
both 'java behind a script' 0 sh -c '"$@"; exit' sh "$bin/java" --version
both 'a wrong option of ours' 1 env FLEETWARM_OPTIONS=--sede "$bin/java" $jvm -jar app.jar

for compiler in musl-gcc gcc; do
  mkdir -p $compiler/bin && echo 'JAVA_VERSION="1.8.0"' >$compiler/release
  $compiler -rdynamic -o $compiler/bin/java "$here/java.c" 2>cc.log || broken "$(cat cc.log)"
  both "an old JDK, by $compiler" 1 $compiler/bin/java Main '' 'two words' "$(printf %9000s '')" ''
done

other=libm.so.6
for preload in "$other:$ours" "$ours $other" "$ours:$other:$ours"; do
  both "beside another library: $preload" 1 gcc/bin/java Main
done

mkdir lib && cp "$ours" lib
other='' preload=$work/lib/libfleetwarm.so
both 'without the rest of the installation' 1 "$bin/java" $jvm -jar app.jar
cp -R "$installed/conf" "$installed"/lib/portable/* .
both 'beside the portable scripts' 1 "$bin/java" $jvm -jar app.jar

cp "$installed/fleetwarm" . && cp -R "$installed/lib/hotspot" lib
for file in conf/java.options lib/hotspot/start.so; do
  mv $file away
  both "without $file" 1 "$bin/java" $jvm -cp app.jar Hello
  mv away $file
done
for file in lib/hotspot/start.so lib/hotspot/heap.so; do
  truncate -s 100 $file
  both "$file is cut short" 1 "$bin/java" $jvm -cp app.jar Hello
  cp "$installed/$file" $file
done
mkdir a:b && mv fleetwarm conf lib a:b && ln -s a:b/lib/libfleetwarm.so .
preload=$work/libfleetwarm.so
both 'through a link to a path with a colon' 1 "$bin/java" $jvm -cp app.jar Hello
grep -qF "':'" got.err || { echo "the link did not lead to the launcher" >>report && wrong=1; }

echo 'class Name { public static void main(String[] a) throws Exception { new java.io.FileInputStream("/proc/self/comm").transferTo(System.out); } }' >Name.java
compile classes Name.java
ln -s "$bin/java" shopd
preload=$ours
both "the name of a process that a link has started" 0 FLEETWARM_CACHE= ./shopd $jvm -cp classes Name
finish
