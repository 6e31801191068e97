package fleetwarm.client;

import org.jspecify.annotations.Nullable;

/**
 * What a client knows of the quickest way to its code. No right answer depends on it.
 *
 * @param nearest the node to read from first, such as {@link SignOfLife#first}; null for any
 * @param relay where large answers' segments are read; null for at the node
 */
public record Approach(@Nullable Address nearest, @Nullable Address relay) {
  public static final Approach ANY = new Approach(null, null);
}
