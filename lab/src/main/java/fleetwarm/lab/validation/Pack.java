package fleetwarm.lab.validation;

import fleetwarm.claims.ClaimSource;
import fleetwarm.codec.ByteReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * The claims of a shape's routines. One process generates it and another reads it, so that the
 * measured process has not run the codec before.
 */
record Pack(byte[][] claims, int[][] parts, int[][] routines) implements ClaimSource {
  /** The first 1,000 routines, and no others, make the claim with this index. */
  static final int POPULAR_CLAIM = 0;

  static final int POPULAR_HOLDERS = 1_000;

  private static final int PART_SIZE = 100;

  /**
   * With sharing, a routine is a random choice among parts of 100 neighbouring claims. Without, it
   * is one part of its own, a random choice among all claims in random order.
   */
  static Pack generate(Shape shape) {
    Random random = new Random(1);
    byte[][] claims = new byte[shape.facts][];
    Arrays.setAll(claims, field -> World.claim(field).encoded());
    int unit = shape.shared ? PART_SIZE : 1;
    int[] deck = new int[shape.facts / unit];
    Arrays.setAll(deck, i -> i);
    List<int[]> parts = new ArrayList<>();
    for (int first = 0; shape.shared && first < shape.facts; first += PART_SIZE) {
      int[] part = new int[PART_SIZE];
      for (int i = 0; i < PART_SIZE; i++) {
        part[i] = first + i;
      }
      parts.add(part);
    }
    int[][] routines = new int[shape.routines][];
    for (int routine = 0; routine < routines.length; routine++) {
      int[] hand = deal(deck, shape.claimsPerRoutine / unit, random);
      if (routine < POPULAR_HOLDERS) {
        hand[random.nextInt(hand.length)] = POPULAR_CLAIM;
      }
      if (shape.shared) {
        routines[routine] = hand;
      } else {
        routines[routine] = new int[] {parts.size()};
        parts.add(hand);
      }
    }
    return new Pack(claims, parts.toArray(new int[0][]), routines);
  }

  /** Draws without repeats from all of the deck but its first card. */
  private static int[] deal(int[] deck, int count, Random random) {
    for (int i = 1; i <= count; i++) {
      int other = random.nextInt(i, deck.length);
      int card = deck[other];
      deck[other] = deck[i];
      deck[i] = card;
    }
    return Arrays.copyOfRange(deck, 1, count + 1);
  }

  void write(DataOutputStream out) throws IOException {
    out.writeInt(claims.length);
    for (byte[] claim : claims) {
      out.writeInt(claim.length);
      out.write(claim);
    }
    for (int[][] lists : List.of(parts, routines)) {
      out.writeInt(lists.length);
      for (int[] list : lists) {
        out.writeInt(list.length);
        for (int value : list) {
          out.writeInt(value);
        }
      }
    }
  }

  static Pack read(ByteBuffer in) {
    byte[][] claims = new byte[in.getInt()][];
    for (int i = 0; i < claims.length; i++) {
      claims[i] = new byte[in.getInt()];
      in.get(claims[i]);
    }
    return new Pack(claims, readLists(in), readLists(in));
  }

  private static int[][] readLists(ByteBuffer in) {
    int[][] lists = new int[in.getInt()][];
    for (int i = 0; i < lists.length; i++) {
      lists[i] = new int[in.getInt()];
      in.asIntBuffer().get(lists[i]);
      in.position(in.position() + lists[i].length * Integer.BYTES);
    }
    return lists;
  }

  @Override
  public int[] part(int partIndex) {
    return parts[partIndex];
  }

  @Override
  public ByteReader claim(int claimIndex) {
    return new ByteReader(claims[claimIndex]);
  }
}
