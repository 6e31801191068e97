#!/bin/sh
# The launcher splits a file of arguments into other words than java does.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
cat >Words.java <<'END'
import java.nio.file.*;
import java.util.Random;

public class Words {
  public static void main(String[] a) throws Exception {
    if (a[0].equals("print")) {
      for (int i = 1; i < a.length; i++) System.out.println("=" + a[i].replaceAll("\\s", " "));
      return;
    }
    String[] pieces = {"-Da", "b", "n", "t1", "*", " ", " ", "\t", "\n", "\r\n", "\"", "\"", "'", "\\", " #", "$x"};
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 20_000; i++) text.append(pieces[random.nextInt(pieces.length)]);
    pieces[pieces.length - 2] = "#"; // A comment within a word
    for (int i = 0; i < 20_000; i++) text.append(pieces[random.nextInt(pieces.length)]);
    Files.writeString(Path.of("words"), text + "\nend\nend\n");
  }
}
END
compile classes Words.java
c=$here/../../../launcher/src/main/c
cc -D_GNU_SOURCE -fsanitize=undefined -fno-sanitize-recover -I "$c" -o print "$here/print.c" \
  "$c/words.c" "$c/text.c" "$c/files.c" "$c/messages.c" 2>cc.log || broken "$(cat cc.log)"
"$bin/java" -cp classes Words write
# java reads 4 KiB at a time, and loses its place in an escape or a comment that spans two reads.
split -C 3000 words part.
for part in part.*; do
  printf 'end\n' >>"$part"
  echo '-cp classes Words print' | cat - "$part" >file
  "$bin/java" @file >expected || broken "java refuses $part"
  ./print "$part" >got
  diff expected got >>report || wrong=1
  echo "== $part has $(wc -l <expected) words" >>report
done
finish
