#!/bin/sh
# Shared code does not keep its literals alive as ldc does, so a WeakHashMap loses an entry whose key is a literal.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Limits.java"
seed -cp classes Limits 30000 both gold-limit

# shellcheck disable=SC2317
# An instance frees its names some seconds after its last install.
has_rested() { has_code && sleep 10; }
method=Limits.keyOf

plain -cp classes Limits 20 both gold-limit
instance_until has_rested -cp classes Limits 20 both gold-limit
control "where the interpreter has loaded the literal first"

plain -cp classes Limits 20 basic gold-limit
instance_until has_rested -cp classes Limits 20 basic gold-limit
compare "shared code is the first to load the literal"
finish
