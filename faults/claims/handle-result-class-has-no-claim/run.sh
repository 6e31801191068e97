#!/bin/sh
# Shared code trusts the supertypes of the class that a method handle's target returns, and no claim covers that class: a wrong instanceof, then a crash.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
mkdir one two
echo 'class Order extends Refundable {}' >one/Order.java
echo 'class Order { int cents = 0x7ffffff1; }' >two/Order.java
compile host "$here/Host.java"
compile v1 "$here/Orders.java" one/Order.java
compile v2 "$here/Orders.java" two/Order.java
seed_public -cp host Host v1 200000

plain -cp host Host v1 200
warm Orders.ownerOf -cp host Host v1 200
control "with the seeder's plugin"

plain -cp host Host v2 200
judged Orders.ownerOf "Order has the shape" -XX:ErrorFile=crash.log -cp host Host v2 200
grep -v '^#*$' got | sed -n '1,3p;$p' | uniq >short && mv short got
compare "the plugin's next version, whose Order no longer extends Refundable"
finish
