package fleetwarm.app.explain;

import static java.util.Objects.requireNonNull;

import fleetwarm.app.tiering.Payload;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.MalformedException;
import fleetwarm.protocol.Answer;
import fleetwarm.protocol.Entry;
import fleetwarm.protocol.Hash;
import fleetwarm.protocol.Label;
import fleetwarm.protocol.PartChunk;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.code.CodePrinter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Prints entries for a person: label, code and claims. */
public final class EntryListing {
  private final Map<Hash, byte[]> chunks;
  private final Set<Long> variantsShown = new HashSet<>();
  private final StringBuilder text = new StringBuilder();

  private EntryListing(Map<Hash, byte[]> chunks) {
    this.chunks = chunks;
  }

  public static String of(Answer.Found found, Hash fingerprint) {
    EntryListing listing = new EntryListing(found.check(fingerprint));
    found.entries().forEach(listing::add);
    if (found.truncated()) {
      listing.text.append("The cache has more entries than fit in one answer.\n");
    }
    return listing.text.toString();
  }

  private void add(Entry entry) {
    Label label = entry.label();
    text.append("entry    " + entry.name() + "\n");
    text.append("routine  " + label.routine() + "\n");
    text.append("cohort   " + (label.cohort().isEmpty() ? "(none)" : label.cohort()) + "\n");
    text.append("hotness  " + label.hotness() + "\n\n");
    if (!variantsShown.add(entry.variant())) {
      text.append("Its code and claims are those of an entry above.\n\n");
      return;
    }
    try {
      List<byte[]> claims =
          entry.parts().stream().flatMap(part -> PartChunk.decode(chunk(part)).stream()).toList();
      if (JvmListing.isFor(label.routine())) {
        text.append(JvmListing.of(chunk(entry.code()), claims));
      } else {
        addCode(entry);
        addClaims(claims);
      }
    } catch (MalformedException e) {
      text.append("This version of fleetwarm cannot read it: " + e.getMessage() + "\n");
    }
    text.append('\n');
  }

  private void addCode(Entry entry) {
    Payload payload = Payload.read(new ByteReader(chunk(entry.code())));
    text.append("code, grade " + payload.grade() + ":\n");
    text.append(CodePrinter.print(payload.code()).indent(2)).append('\n');
  }

  private void addClaims(List<byte[]> encoded) {
    ClaimKinds kinds = new ClaimKinds();
    List<String> claims =
        encoded.stream()
            .map(claim -> kinds.read(new ByteReader(claim)).describe())
            .sorted()
            .toList();
    text.append("claims (" + claims.size() + "):\n");
    claims.forEach(claim -> text.append("  " + claim + "\n"));
  }

  private byte[] chunk(Hash hash) {
    return requireNonNull(chunks.get(hash));
  }
}
