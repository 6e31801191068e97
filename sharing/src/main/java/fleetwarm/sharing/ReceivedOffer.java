package fleetwarm.sharing;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;
import fleetwarm.protocol.Catalog;
import fleetwarm.protocol.Received;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The adapter between what the protocol delivers and what the ledger checks. */
public final class ReceivedOffer implements Offer {
  private final Received entry;

  private ReceivedOffer(Received entry) {
    this.entry = entry;
  }

  public static List<Offer> listOf(List<Received> entries) {
    List<Offer> offers = new ArrayList<>(entries.size());
    for (Received entry : entries) {
      offers.add(new ReceivedOffer(entry));
    }
    return offers;
  }

  /** A catalog as a source that a ledger can open. */
  public static ClaimSource claimsOf(Catalog catalog) {
    return new CatalogClaims(catalog);
  }

  @Override
  public String routine() {
    return entry.routine();
  }

  @Override
  public long variant() {
    return entry.variant();
  }

  @Override
  public ByteReader payload() {
    return entry.code();
  }

  @Override
  public ClaimSource claims() {
    return claimsOf(entry.catalog());
  }

  @Override
  public int[] parts() {
    return entry.parts();
  }

  /** A record's own equality would link a method handle in every start. */
  private record CatalogClaims(Catalog catalog) implements ClaimSource {
    @Override
    public int[] part(int index) {
      return catalog.part(index);
    }

    @Override
    public int partSize(int index) {
      return catalog.partSize(index);
    }

    @Override
    public ByteReader claim(int index) {
      return catalog.claim(index);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof CatalogClaims claims && claims.catalog == catalog;
    }

    @Override
    public int hashCode() {
      return catalog.hashCode();
    }
  }
}
