package fleetwarm.lab.herd;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** What the shares of a remote load saw. Ledgers add up. Any thread may call it. */
final class Ledger {
  enum Kind {
    /** One of a build. The number is 0. */
    FOLLOWER,
    /** One that had no pack yet when the load began. The number is 0. */
    UNBOOTED,
    /** Of a routine, at a moment. */
    PUBLISH,
    SAVE,
    DELIVERY,
    WRONG_CODE,
    /** The number is the second in which it began, and the time is how long it took. */
    START,
    /** How late the load could run a new thread, in the second that the number says. */
    LAG
  }

  record Key(Kind kind, int build, int number) {}

  /** How often something happened, and its greatest time. Moments count from the load's start. */
  record Sum(long count, long mostMs) {
    Sum plus(Sum other) {
      return new Sum(count + other.count, Math.max(mostMs, other.mostMs));
    }
  }

  private static final Sum NEVER = new Sum(0, 0);

  final Map<Key, Sum> sums = new ConcurrentHashMap<>();

  void add(Kind kind, int build, int number, long ms) {
    sums.merge(new Key(kind, build, number), new Sum(1, ms), Sum::plus);
  }

  Sum get(Kind kind, int build, int number) {
    return sums.getOrDefault(new Key(kind, build, number), NEVER);
  }

  long count(Kind kind) {
    return sums.entrySet().stream()
        .filter(entry -> entry.getKey().kind == kind)
        .mapToLong(entry -> entry.getValue().count)
        .sum();
  }

  void write(Path file) throws IOException {
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8))) {
      for (Map.Entry<Key, Sum> entry : sums.entrySet()) {
        Key key = entry.getKey();
        Sum sum = entry.getValue();
        out.write(
            key.kind + " " + key.build + " " + key.number + " " + sum.count + " " + sum.mostMs);
        out.write('\n');
      }
    }
  }

  void addAll(Path file) throws IOException {
    try (BufferedReader in =
        new BufferedReader(
            new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        String[] words = line.split(" ", -1);
        sums.merge(
            new Key(Kind.valueOf(words[0]), Integer.parseInt(words[1]), Integer.parseInt(words[2])),
            new Sum(Long.parseLong(words[3]), Long.parseLong(words[4])),
            Sum::plus);
      }
    }
  }
}
