#!/bin/sh
# An instance crashes: it watches a method of an old class file, which linking replaces and frees.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
compile writer "$here/MakeOld.java"
"$bin/java" $apis -cp writer MakeOld classes || broken "no class"
compile classes -cp classes "$here/Legacy.java" "$here/Later.java"
seed -cp classes Legacy busy

plain -cp classes Legacy initialized
instance - -cp classes Legacy initialized
compare "control: the class is linked as soon as it is loaded"
[ "$wrong" = 0 ] || broken "the control failed: $(cat report)"

plain -cp classes Legacy loaded
instance - -cp classes Legacy loaded
compare "it is linked two seconds after it is loaded"
[ "$wrong" = 1 ] || grep -q '"entries_received": [1-9]' instance.json || broken "no entry came"
sed -i "/^got: *[#[]/{/SIGSEGV/!d}" report
finish
