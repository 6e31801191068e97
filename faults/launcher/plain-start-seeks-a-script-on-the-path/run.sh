#!/bin/sh
# With libfleetwarm.so in LD_PRELOAD, a Java script that execv started by its bare name does not start where it should run as plain java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
ln -s "$bin/java" java
printf '#!./java --source 21\nclass Job { public static void main(String[] a) { System.out.println("hello"); } }\n' >sales
chmod +x sales
supervisor='import os, sys; os.execv(sys.argv[1], sys.argv[1:])'
preload=LD_PRELOAD=$installed/lib/libfleetwarm.so

try 'control: without the library' python3 -c "$supervisor" sales
try 'control: with a folder in its name' env FLEETWARM_OPTIONS=--wrong "$preload" python3 -c "$supervisor" ./sales
end_of_control
try 'by its bare name' env FLEETWARM_OPTIONS=--wrong "$preload" python3 -c "$supervisor" sales
grep -q 'as plain java' got.err || broken "$(cat got.err)"
mkdir tools
printf '#!/bin/sh\necho another program\n' >tools/sales
chmod +x tools/sales
try 'with a namesake on PATH' env PATH="$PATH:$work/tools" FLEETWARM_OPTIONS=--wrong "$preload" python3 -c "$supervisor" sales
finish
