package fleetwarm.hotspot.capture;

/** How much of a value may be published. Each level includes those before it. */
enum Level {
  /** Nothing: it may come from outside the build. */
  PRIVATE,
  /** An object's class and an array's length, but nothing that either holds. */
  SHAPE,
  /** A number, or which object it is: its class, and an array's length. Never a text or a box. */
  VALUE,
  /**
   * Also the objects that it leads to, since the JDK has made it for one instruction from constants
   * of the class. The service may hold some of them too, so their numbers and texts are checked.
   */
  LINKED,
  /**
   * Also a text, a box, and all that a handle holds, since it is a literal or the operator has
   * called it public.
   */
  DEEP;

  /** Tells whether a number, a null or which constant it is may be published. */
  boolean isShown() {
    return this != PRIVATE && this != SHAPE;
  }
}
