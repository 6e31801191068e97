#!/bin/sh
# A secret that Unsafe has written to a static final is published, once the collector has cleared soft references.
# shellcheck disable=SC2016
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Patched.java"
export PIN=7391001
seed -cp classes Patched
control 'Patched$Secrets.mask' 739100 "soft references stay"
published 'Patched$Secrets.mask'
seed -XX:SoftRefLRUPolicyMSPerMB=0 -cp classes Patched
shown 'Patched$Secrets.mask' 739100
compare "soft references are cleared, as they are by default after a second for each free megabyte"
published 'Patched$Secrets.mask'
finish
