#!/bin/sh
# Now and then Unsafe's own methods are compiled sooner in an instance, so the error from a truncated mapped file lacks its top frame.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/newer-apis/apis.sh"
. "$here/../../lib/claims/claims.sh"
sed 's/" steps");/" steps" + (args.length > 2 ? " at " + fileIsShorter.getStackTrace()[0] : ""));/' \
  "$here/../first-mapping-meets-shared-code/Pages.java" >Pages.java
compile classes Pages.java
jvm="$jvm -Dsun.misc.unsafe.memory.access=allow -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Pages::use -cp classes"
seed Pages 200000 never

plain Pages 20 cut
warm jdk.internal.misc.Unsafe.getIntUnaligned Pages 20 cut
control "without the traces"
plain Pages 20 cut traces
warm jdk.internal.misc.Unsafe.getIntUnaligned Pages 20 cut traces
compare "with the top frame of each error"
finish
