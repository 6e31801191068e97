#!/bin/sh
# A native library that opens a library in its own folder gets the system's of that name, if that is loaded under another.
# shellcheck disable=SC2086,SC2016
. "$(dirname "$0")/../../lib/common.sh"
build() { gcc -shared -fPIC "$@" 2>gcc.log || broken "$(cat gcc.log)"; }
mkdir system bundled
echo 'int version(void) { return VERSION; }' >codec.c
build -o system/libcodec.so.1 -Wl,-soname,libcodec.so.1 -DVERSION=1 codec.c
ln -s libcodec.so.1 system/libcodec.so
build -o bundled/libcodec.so -DVERSION=2 codec.c
cat >binding.c <<'END'
#include <dlfcn.h>
int Java_Job_version(void) { return ((int (*)(void))dlsym(dlopen("libcodec.so", RTLD_LAZY), "version"))(); }
END
build -o bundled/binding.so -Wl,--disable-new-dtags,-rpath,'$ORIGIN' binding.c
cat >Job.java <<'END'
import java.io.File;
public class Job {
  static native int version();

  public static void main(String[] files) {
    for (String file : files) System.load(new File(file).getAbsolutePath());
    System.out.println("version " + version());
  }
}
END
compile classes Job.java
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
export LD_LIBRARY_PATH="$work/system"

both() {
  plain Job "$@"
  grep -q 'version 2' expected || broken "plain java did not get the bundled library: $(cat expected expected.err)"
  "$launcher" java -- $jvm Job "$@" </dev/null >got 2>got.err
  echo "exit $?" >>got
}
both bundled/binding.so
cmp -s expected got || broken "the control, without the system's library, differs: $(cat got got.err)"
both system/libcodec.so.1 bundled/binding.so
compare "the system's library is loaded too"
finish
