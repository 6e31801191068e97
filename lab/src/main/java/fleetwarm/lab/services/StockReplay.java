package fleetwarm.lab.services;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * What {@code fleetwarm replay} does, on the stock JVM, for services that print nothing themselves.
 * This one class is copied beside each sample service, so it must use nothing else of the project.
 */
public final class StockReplay {
  private StockReplay() {}

  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    Method handle = Class.forName(arguments[0]).getMethod("handle", String.class);
    var requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out))) {
      for (String request = requests.readLine(); request != null; request = requests.readLine()) {
        out.write(answer(handle, request).getBytes(UTF_8));
        out.write('\n');
      }
    }
  }

  private static String answer(Method handle, String request) throws IllegalAccessException {
    try {
      return String.valueOf(handle.invoke(null, request));
    } catch (InvocationTargetException e) {
      return "! ".concat(e.getTargetException().getClass().getName());
    }
  }
}
