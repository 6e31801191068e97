#!/bin/sh
# A final class's method that calls a namesake through an interface which the class lacks is refused as a recursion, and stays cold.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
# shellcheck disable=SC2016
price='Quotes$Desk.price'

# try SOURCE
try() {
  compile classes "$1"
  seed -cp classes Quotes 5000000
  plain -cp classes Quotes 20
  echo "$price had cached code" >>expected
  instance "$price" -cp classes Quotes 20 >had
  cat had >>got
  grep -o '"not_shared_recursion": *[0-9]*' seeder.json >>got
}

sed 's/^    long price(long amount);/    long cost(long amount);/; s/tariff[.]price/tariff.cost/' "$here/Quotes.java" >Quotes.java
try Quotes.java
control "where the interface's method has another name"
try "$here/Quotes.java"
compare "both methods are called price"
finish
