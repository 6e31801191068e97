#!/bin/sh
# The agent's threads reach the service's handler and providers. No cached code is needed.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Brink.java" "$here/Audit.java"
plain -Xmx32m -cp classes Brink
instance - -Xmx32m -cp classes Brink
compare "a heap that is full for two seconds"
plain -cp classes Audit
instance - -cp classes Audit
compare "a security provider of the service's"
finish
