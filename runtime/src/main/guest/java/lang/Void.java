package java.lang;

public final class Void {
  public static Class<Void> TYPE;

  private Void() {}
}
