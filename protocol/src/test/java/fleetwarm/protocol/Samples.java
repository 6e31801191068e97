package fleetwarm.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.codec.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes entries from text, and remembers their chunks. */
final class Samples {
  static final Hash BUILD = Hash.of(new byte[] {1});
  static final Hash OTHER_BUILD = Hash.of(new byte[] {2});

  final Map<Hash, byte[]> chunks = new HashMap<>();

  /** Each part is its claims with commas between. */
  Entry entry(String routine, String code, String... parts) {
    List<Hash> hashes = new ArrayList<>();
    for (String part : parts) {
      List<byte[]> claims = new ArrayList<>();
      for (String claim : part.split(",")) {
        claims.add(claim.getBytes(UTF_8));
      }
      hashes.add(keep(PartChunk.encode(claims)));
    }
    return Entry.of(new Label(BUILD, routine, "mix", 7, 42), keep(code.getBytes(UTF_8)), hashes);
  }

  /** The same text again: the routine, the code, and the parts. */
  static List<String> text(Received entry) {
    List<String> text = new ArrayList<>(List.of(entry.routine(), text(entry.code())));
    for (int part : entry.parts()) {
      List<String> claims = new ArrayList<>();
      for (int claim : entry.catalog().part(part)) {
        claims.add(text(entry.catalog().claim(claim)));
      }
      text.add(String.join(",", claims));
    }
    return text;
  }

  private static String text(ByteReader in) {
    return new String(in.raw(in.remaining()), UTF_8);
  }

  private Hash keep(byte[] bytes) {
    chunks.put(Hash.of(bytes), bytes);
    return Hash.of(bytes);
  }
}
