package java.lang;

/** All members are bridged. */
public final class StrictMath {
  private StrictMath() {}
}
