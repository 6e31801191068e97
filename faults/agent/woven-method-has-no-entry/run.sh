#!/bin/sh
# A method with an agent's advice has no entry, so a service beside that agent stays slower.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"

# till FOLDER STATEMENT
till() {
  echo "class Till { static int price(int amount) { $2; return amount * 119; } }" >Till.java
  compile "$1" -cp agent Till.java
}
compile agent "$here/Tracer.java" "$here/Advice.java"
echo 'Premain-Class: Tracer' >manifest
"$bin/jar" cfm tracer.jar manifest -C agent . || broken "no jar"
till once 'Tracer.spans += 3'
till often 'Tracer.spans += 500'
till secret 'Tracer.spans += 7391001'
till classes ''
compile classes -cp agent:classes "$here/Shop.java"
set -- -javaagent:tracer.jar -cp classes Shop

export WOVEN=once
seed "$@" 200000
plain "$@" 20
echo "Till.price had cached code" >>expected
instance Till.price "$@" 20 >code
cat code >>got
compare "the seeder's advice"

export WOVEN=often
plain "$@" 20
instance - "$@" 20
compare "other advice than the seeder's"

export WOVEN=secret
named="--name secret"
seed "$@" 200000
shown Till.price '^routine'
compare "a setting in the advice"
shown Shop.sell '739100|price.* has the bytecode'
compare "its caller"
published Shop.sell
finish
