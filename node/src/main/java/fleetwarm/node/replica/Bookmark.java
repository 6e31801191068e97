package fleetwarm.node.replica;

import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.node.store.Lists;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How much a follower has been sent, as a position in the log of every member. So the follower can
 * go on at any node, and gets little twice.
 */
public record Bookmark(List<Position> positions) {
  private static final Bookmark START = new Bookmark(List.of());

  /** Takes the positions by seat. */
  static Bookmark of(Map<Integer, Position> reached) {
    return new Bookmark(
        IntStream.rangeClosed(0, Collections.max(reached.keySet()))
            .mapToObj(seat -> reached.getOrDefault(seat, Position.START))
            .toList());
  }

  /** No bytes are the start of every log. */
  public static Bookmark decode(byte[] bytes) {
    if (bytes.length == 0) {
      return START;
    }
    ByteReader in = new ByteReader(bytes);
    Bookmark bookmark = new Bookmark(Lists.read(in, Position::read));
    in.expectEnd();
    return bookmark;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    Lists.write(out, positions, Position::write);
    return out.toByteArray();
  }

  Position at(int member) {
    return member < positions.size() ? positions.get(member) : Position.START;
  }
}
