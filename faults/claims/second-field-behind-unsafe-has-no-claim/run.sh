#!/bin/sh
# Shared code trusts the type of a field that it reads by a second Unsafe access, though that class has no claim.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/Host.java"
mkdir one two
echo 'final class Payment extends Host.Card {}' >one/Payment.java
echo 'final class Payment {}' >two/Payment.java
compile v1 -cp classes "$here/Order.java" one/Payment.java
compile v2 -cp classes "$here/Order.java" two/Payment.java
seed_public -cp classes Host v1 30000000

plain -cp classes Host v1 20
warm Order.get -cp classes Host v1 20
control "with the seeder's plugin"

plain -cp classes Host v2 20
judged Order.get "Payment has the shape" -cp classes Host v2 20
compare "a plugin whose Payment is no Card"
finish
