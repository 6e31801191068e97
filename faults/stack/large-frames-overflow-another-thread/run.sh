#!/bin/sh
# Shared code whose frames are larger than the interpreter's overflows a thread that has not got twice its stack.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/large-frames.sh"
compile classes "$worker"
seed -cp classes Worker 3000000 10 0
require_large_frame Worker.walk

# try TITLE ARGUMENT...: the interpreter alone serves each depth, so no run depends on C1.
try() {
  title=$1
  shift
  plain -Xint "$@"
  grep -q signed expected || broken "$title, the interpreter overflows too"
  warm Worker.walk "$@"
  compare "$title"
}

try "on a usual thread" -cp classes Worker 3 7700 0
try "on a thread of 8 MB" -cp classes Worker 3 66000 8388608
try "on the main thread, with -Xss" -cp classes -Xss4m Worker 3 32500 main
try "on another, with -Xss" -Xss4m -cp classes Worker 3 32500 0
export JAVA_TOOL_OPTIONS=-Xss4m
try "with that in a variable" -cp classes Worker 3 32500 0
unset JAVA_TOOL_OPTIONS

# The launcher cannot size the main thread here, so the code must stay out.
echo -Xss1m >options
plain -Xint @options -cp classes Worker 3 7700 main
judged Worker.walk 'neither on its command line' @options -cp classes Worker 3 7700 main
compare "with -Xss in a file: $(code_of Worker.walk)"
finish
