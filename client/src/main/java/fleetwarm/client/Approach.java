package fleetwarm.client;

import org.jspecify.annotations.Nullable;

/**
 * What a client knows of the quickest way to its code.
 *
 * @param nearest the node to read from first, such as {@link SignOfLife#first}; null for any
 * @param relay where large answers' segments are read; null for at the node
 * @param isFixed whether it talks only to the addresses that it was given, as a test of those nodes
 *     does
 * @param bearings what other clients of this process have learned; null to begin afresh
 */
public record Approach(
    @Nullable Address nearest,
    @Nullable Address relay,
    boolean isFixed,
    @Nullable Bearings bearings) {
  public static final Approach ANY = new Approach(null, null);
  public static final Approach FIXED = new Approach(null, null, true);

  public Approach(@Nullable Address nearest, @Nullable Address relay) {
    this(nearest, relay, false);
  }

  public Approach(@Nullable Address nearest, @Nullable Address relay, boolean isFixed) {
    this(nearest, relay, isFixed, null);
  }
}
