#!/bin/sh
# A method whose frame is larger than the interpreter's gets no shared code, even if it cannot recurse.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Quotes.java"
# shellcheck disable=SC2016
price='Quotes$Desk.price'

# try OPTION...
try() {
  seed "$@" -cp classes Quotes 5000000
  plain "$@" -cp classes Quotes 20
  echo "$price had cached code" >>expected
  instance "$price" "$@" -cp classes Quotes 20 >had
  cat had >>got
}

try -XX:+UseCondCardMark -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Quotes::sign
control "where its callee is not inlined, so that its frame is small"
try
compare "the frame has the spills of an inlined callee"
finish
