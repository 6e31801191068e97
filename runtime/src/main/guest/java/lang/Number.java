package java.lang;

import java.io.Serializable;

/** The natives serve the boxes. A guest's own subclass has to override them. */
public abstract class Number implements Serializable {
  public native int intValue();

  public native long longValue();

  public native float floatValue();

  public native double doubleValue();

  public byte byteValue() {
    return (byte) intValue();
  }

  public short shortValue() {
    return (short) intValue();
  }
}
