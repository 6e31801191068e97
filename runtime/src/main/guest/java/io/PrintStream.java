package java.io;

/** Standard output or standard error. */
public final class PrintStream implements AutoCloseable {
  private boolean error;
  private boolean closed;

  private PrintStream() {}

  public native void flush();

  public void close() {
    flush();
    closed = true;
  }

  public void println() {
    put("", true);
  }

  public void print(String value) {
    put(value, false);
  }

  public void println(String value) {
    put(value, true);
  }

  public void print(Object value) {
    put(String.valueOf(value), false);
  }

  public void println(Object value) {
    put(String.valueOf(value), true);
  }

  public void print(boolean value) {
    put(String.valueOf(value), false);
  }

  public void println(boolean value) {
    put(String.valueOf(value), true);
  }

  public void print(char value) {
    put(String.valueOf(value), false);
  }

  public void println(char value) {
    put(String.valueOf(value), true);
  }

  public void print(int value) {
    put(String.valueOf(value), false);
  }

  public void println(int value) {
    put(String.valueOf(value), true);
  }

  public void print(long value) {
    put(String.valueOf(value), false);
  }

  public void println(long value) {
    put(String.valueOf(value), true);
  }

  public void print(float value) {
    put(String.valueOf(value), false);
  }

  public void println(float value) {
    put(String.valueOf(value), true);
  }

  public void print(double value) {
    put(String.valueOf(value), false);
  }

  public void println(double value) {
    put(String.valueOf(value), true);
  }

  public void print(char[] value) {
    put(String.valueOf(value), false);
  }

  public void println(char[] value) {
    put(String.valueOf(value), true);
  }

  private void put(String text, boolean endsLine) {
    if (!closed) {
      emit(text, endsLine);
    }
  }

  private native void emit(String text, boolean endsLine);
}
