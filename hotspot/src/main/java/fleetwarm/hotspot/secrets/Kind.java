package fleetwarm.hotspot.secrets;

import fleetwarm.hotspot.secrets.Publicity.Level;

/** All that is remembered of a static's value once its initializer has been analysed. */
enum Kind {
  PRIVATE(Level.PRIVATE),
  /** An array of which only the length is public. */
  ARRAY(Level.LENGTH),
  /** An object of which nothing is public but which one it is. */
  BARE(Level.VALUE),
  /** An array that nobody writes, of bare objects. */
  BARE_TABLE(Level.VALUE),
  /** A primitive, or an object whose final fields are firm in turn. */
  FIRM(Level.DEEP),
  /** An array that nobody writes, of firm values. */
  FIRM_TABLE(Level.DEEP),
  /** An object of the JDK's that never changes, such as a class, but may have an identity hash. */
  SEALED(Level.DEEP),
  /** A string, a box or a big number: even its hash and its {@code toString} are public. */
  TEXT(Level.DEEP);

  final Level level;

  Kind(Level level) {
    this.level = level;
  }

  /** What holds for a value that has this kind or the other. */
  Kind or(Kind other) {
    if (this == other) {
      return this;
    }
    if (level == Level.DEEP && other.level == Level.DEEP) {
      return FIRM;
    }
    return level.ordinal() < other.level.ordinal() ? this : level == other.level ? ARRAY : other;
  }

  /** What holds for a firm value that is known to have this type. */
  static Kind ofFirm(String descriptor) {
    if (descriptor.startsWith("[")) {
      return ARRAY;
    }
    return Library.isText(descriptor) && !descriptor.startsWith("Ljava/math/")
        ? TEXT
        : descriptor.equals("Ljava/lang/Class;") ? SEALED : FIRM;
  }
}
