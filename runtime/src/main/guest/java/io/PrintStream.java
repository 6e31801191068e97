package java.io;

/** Standard output or standard error. */
public final class PrintStream {
  private boolean error;

  private PrintStream() {}

  public native void flush();

  public void println() {
    emit("", true);
  }

  public void print(String value) {
    emit(value, false);
  }

  public void println(String value) {
    emit(value, true);
  }

  public void print(Object value) {
    emit(String.valueOf(value), false);
  }

  public void println(Object value) {
    emit(String.valueOf(value), true);
  }

  public void print(boolean value) {
    emit(String.valueOf(value), false);
  }

  public void println(boolean value) {
    emit(String.valueOf(value), true);
  }

  public void print(char value) {
    emit(String.valueOf(value), false);
  }

  public void println(char value) {
    emit(String.valueOf(value), true);
  }

  public void print(int value) {
    emit(String.valueOf(value), false);
  }

  public void println(int value) {
    emit(String.valueOf(value), true);
  }

  public void print(long value) {
    emit(String.valueOf(value), false);
  }

  public void println(long value) {
    emit(String.valueOf(value), true);
  }

  public void print(float value) {
    emit(String.valueOf(value), false);
  }

  public void println(float value) {
    emit(String.valueOf(value), true);
  }

  public void print(double value) {
    emit(String.valueOf(value), false);
  }

  public void println(double value) {
    emit(String.valueOf(value), true);
  }

  public void print(char[] value) {
    emit(String.valueOf(value), false);
  }

  public void println(char[] value) {
    emit(String.valueOf(value), true);
  }

  private native void emit(String text, boolean endsLine);
}
