package lanternpay;

/** Creates objects whose class is known only by name. */
final class Modules {
  private Modules() {}

  static Object create(String className) {
    try {
      return Class.forName(className).getDeclaredConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new BadRequest("cannot load " + className);
    }
  }
}
