package fleetwarm.hotspot.race;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;
import fleetwarm.sharing.Draft;
import fleetwarm.sharing.Inbox;
import fleetwarm.sharing.Offer;
import fleetwarm.sharing.Transport;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps what a seeder publishes for {@link Copy#ROUTINE}, and offers that to a receiver. */
public final class OneEntryCache implements Transport, Offer, ClaimSource {
  @Nullable Draft entry;
  private @Nullable Inbox inbox;

  public OneEntryCache(@Nullable Draft entry) {
    this.entry = entry;
  }

  @Override
  public void start(Inbox started) {
    inbox = started;
    requestVariants(routine());
    started.packEnds();
  }

  @Override
  public Parcel publish(Draft draft, long notBeforeNs) {
    if (draft.routine().equals(routine())) {
      entry =
          new Draft(routine(), 0, draft.grade(), new Held(draft.code().encode(), draft.parts()));
    }
    return Parcel.SAVED;
  }

  @Override
  public void requestVariants(String routine) {
    if (entry != null) {
      Objects.requireNonNull(inbox).deliver(List.of(this));
    }
  }

  @Override
  public String routine() {
    return Copy.ROUTINE;
  }

  @Override
  public long variant() {
    return 1;
  }

  @Override
  public ByteReader payload() {
    return new ByteReader(Objects.requireNonNull(entry).payload());
  }

  @Override
  public ClaimSource claims() {
    return this;
  }

  @Override
  public int[] parts() {
    return new int[] {0};
  }

  @Override
  public int[] part(int partIndex) {
    return IntStream.range(0, allClaims().size()).toArray();
  }

  @Override
  public ByteReader claim(int claimIndex) {
    return new ByteReader(allClaims().get(claimIndex));
  }

  private List<byte[]> allClaims() {
    return Objects.requireNonNull(entry).parts().stream().flatMap(List::stream).toList();
  }

  /** A draft's own content may be gone once it is saved. */
  public static final class Held implements Draft.Content {
    private final byte[] code;
    private final List<List<byte[]>> parts;

    public Held(byte[] code, List<List<byte[]>> parts) {
      this.code = code;
      this.parts = parts;
    }

    @Override
    public byte[] encode() {
      return code;
    }

    @Override
    public List<List<byte[]>> parts() {
      return parts;
    }
  }
}
