package fleetwarm.client;

import org.jspecify.annotations.Nullable;

/**
 * What a client knows of the quickest way to its code. No right answer depends on it.
 *
 * @param nearest the node to read from first, such as {@link SignOfLife#first}; null for any
 */
public record Approach(@Nullable Address nearest) {
  public static final Approach ANY = new Approach(null);
}
