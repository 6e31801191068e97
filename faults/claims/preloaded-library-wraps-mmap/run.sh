#!/bin/sh
# Beside a preloaded library that wraps mmap, an instance crashes, or goes on after a fault in a mapped file.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
store=$here/../library-maps-a-file
{
  gcc -shared -fPIC -pthread -o store.so "$store/store.c" &&
    gcc -shared -fPIC -o usual.so "$here/wrapper.c" &&
    gcc -shared -fPIC -Wl,-z,noseparate-code -o code-beside-symbols.so "$here/wrapper.c"
} 2>gcc.log || broken "$(cat gcc.log)"
compile classes "$store/Store.java"
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
for wrapper in usual code-beside-symbols; do
  export LD_PRELOAD="$work/$wrapper.so"
  seed Store 3000000
  for way in by_function by_its_large_twin by_the_c_library; do
    plain Store 20 "$way"
    grep -q refused expected || broken "plain java met no fault: $(cat expected expected.err)"
    warm Store.read Store 20 "$way"
    compare "beside $wrapper.so, a file is mapped $way"
  done
done
finish
