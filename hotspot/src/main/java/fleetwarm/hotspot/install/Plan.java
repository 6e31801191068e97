package fleetwarm.hotspot.install;

import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.machine.Raw;

/** The memory through which Java and the {@link InstallProcedure} talk: offsets of its words. */
final class Plan {
  static final int REDEFINITIONS = 0;
  static final int PATCHES = 8;

  /** The ordinal of its {@link Precedence}. */
  static final int PRECEDENCE = 16;

  /** The part of the code cache that it goes into. */
  static final int HEAP = 24;

  /** Where each part of the body starts, and then where the last one ends. */
  static final int PARTS = 32;

  static final int COMPILE_ID = PARTS + Long.BYTES * (Image.PARTS + 1);
  static final int ENTRY = COMPILE_ID + 8;

  /** Where the list of {@link Reliances} starts, and its size. */
  static final int RELIANCES = ENTRY + 8;

  static final int RELIANCES_BYTES = RELIANCES + 8;

  /** One for each symbol. The reliances, the patches and the body follow. */
  static final int VALUES = RELIANCES_BYTES + 8;

  private Plan() {}

  static long sizeFor(Image image) {
    return patchesAt(image) + image.patches().length + image.body().length;
  }

  private static long patchesAt(Image image) {
    return VALUES + Long.BYTES * (2L * image.symbols().length + 1);
  }

  static void write(
      long plan, Image image, Object[] symbols, long redefinitions, Precedence precedence) {
    long reliances = plan + VALUES + (long) Long.BYTES * symbols.length;
    Raw.UNSAFE.putLong(null, plan + RELIANCES, reliances);
    Raw.UNSAFE.putLong(null, plan + RELIANCES_BYTES, Reliances.write(reliances, image, symbols));
    long patches = plan + patchesAt(image);
    long body = patches + image.patches().length;
    Raw.put(patches, image.patches());
    Raw.put(body, image.body());
    Raw.UNSAFE.putLong(null, plan + REDEFINITIONS, redefinitions);
    Raw.UNSAFE.putLong(null, plan + PATCHES, patches);
    Raw.UNSAFE.putLong(null, plan + PRECEDENCE, precedence.ordinal());
    for (int part = 0; part <= Image.PARTS; part++) {
      Raw.UNSAFE.putLong(null, plan + PARTS + (long) Long.BYTES * part, body + image.start(part));
    }
  }
}
