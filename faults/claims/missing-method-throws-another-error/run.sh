#!/bin/sh
# On JDK 21, shared code throws another error than the interpreter where a receiver lacks an interface's method, or inherits two.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
echo 'interface Item {} interface Gift {} class Old implements Item, Gift {}' >Old.java
compile classes Old.java
compile classes "$here/Prices.java"
seed -cp classes Prices 60000

plain -cp classes Prices 24
warm Prices.ask -cp classes Prices 24
control "with a class that has the methods"

plain -cp classes Prices 24 old
warm Prices.ask -cp classes Prices 24 old
compare "with a class that is older than its interfaces"
finish
