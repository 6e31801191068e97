#!/bin/sh
# Shared code that went in before a native library mapped a file goes on after a fault in that file.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
gcc -shared -fPIC -pthread -o store.so "$here/store.c" 2>gcc.log || broken "$(cat gcc.log)"
compile classes "$here/Store.java"
jvm="$jvm --enable-native-access=ALL-UNNAMED -cp classes"
seed Store 3000000
plain Store 20 without_a_file
warm Store.read Store 20 without_a_file
control "with memory that is no file's"
for way in by_function by_number on_its_own_thread; do
  plain Store 20 "$way"
  grep -q refused expected || broken "plain java met no fault: $(cat expected expected.err)"
  warm Store.read Store 20 "$way"
  compare "a file is mapped $way"
done
finish
