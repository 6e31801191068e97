# shellcheck shell=sh disable=SC2034,SC2154
# For recursions through Worker.sign. Source it after claims/claims.sh.
worker=$here/../large-frames-overflow-another-thread/Worker.java
# Each level then has a frame of its own, with the spills of its callees.
jvm="$jvm -XX:MaxRecursiveInlineLevel=0 -XX:CompileCommand=quiet -XX:CompileCommand=inline,Worker::sign -XX:CompileCommand=dontinline,Worker::far"

# require_large_frame METHOD: the last seeder must have published it with a frame that needs a doubled stack.
require_large_frame() {
  has_entry "$1" || broken "$1 has no entry"
  grep -q 'twice their usual stack' entry.txt || broken "the frame of $1 is small: $(cat entry.txt)"
}
