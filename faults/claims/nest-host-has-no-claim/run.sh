#!/bin/sh
# Shared code reads a nestmate's private field, though the instance's nest host no longer lists the two.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/Host.java"
compile v1 "$here/Shop.java"
cp -r v1 v2
mkdir later
echo 'public class Shop {}' >later/Shop.java
compile v2 later/Shop.java
seed_public -cp classes Host v1 'Shop$Clerk' 200000

plain -cp classes Host v1 'Shop$Clerk' 20
warm 'Shop$Clerk.call' -cp classes Host v1 'Shop$Clerk' 20
control "with the seeder's plugin"

plain -cp classes Host v2 'Shop$Clerk' 20
judged 'Shop$Clerk.call' 'no host in common' -cp classes Host v2 'Shop$Clerk' 20
compare "a newer Shop, beside the old one's inner classes"
finish
