package java.lang;

public class EnumConstantNotPresentException extends RuntimeException {
  private final Class<?> enumType;
  private final String constantName;

  public EnumConstantNotPresentException(Class<?> enumType, String constantName) {
    super(enumType.getName() + "." + constantName);
    this.enumType = enumType;
    this.constantName = constantName;
  }

  public Class<?> enumType() {
    return enumType;
  }

  public String constantName() {
    return constantName;
  }
}
