#!/bin/sh
# With --aot, a service that names its own default file system provider dies before main.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
compile v1 -cp v1 "$here/Provider.java"
"$bin/jar" cfe files.jar Main -C v1 .
prepare -jar files.jar
start "control: the JDK's provider" -jar files.jar
used_cache
set -- -Djava.nio.file.spi.DefaultFileSystemProvider=Provider -jar files.jar
plain "$@"
grep -q 'exit 0' expected || broken "$(cat expected.err)"
instance - "$@"
compare "control: its own provider, without --aot"
end_of_control
prepare "$@"
start "its own provider, with --aot" "$@"
finish
