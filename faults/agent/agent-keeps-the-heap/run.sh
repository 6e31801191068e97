#!/bin/sh
# Entries, claims and names live in the service's heap, and stay there.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Builder.java"
seed -Xmx1g -cp classes Builder "$here/Builder.java" 25 0
plain -Xmx128m -cp classes Builder "$here/Builder.java" 8 108
instance - -Xmx128m -cp classes Builder "$here/Builder.java" 8 108
compare "108 MB in a heap of 128"
finish
