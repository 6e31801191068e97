package fleetwarm.hotspot.heat;

/**
 * The innermost frames of one thread at one moment, as far as they run C2's code. It has none if
 * the thread was in the interpreter or in C1's code.
 *
 * @param compileIds HotSpot's numbers for their code, from the inside
 * @param charged so many of them bear the time: the first, and the caller of each that C2 could
 *     have inlined. A loop that calls small methods spends its time in those.
 */
public record Sample(int[] compileIds, int charged) {
  /** Tells whether a frame bears the time, and no frame further in has the same code. */
  public boolean charges(int frame) {
    for (int inner = 0; inner < frame; inner++) {
      if (compileIds[inner] == compileIds[frame]) {
        return false;
      }
    }
    return frame < charged;
  }
}
