import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;

/** Has the flight recorder note each call of a method. */
public class Audit {
  static class Till {
    static void refund() {}
  }

  static void serve() {
    for (int i = 0; i < 10; i++) {
      Till.refund();
      new java.util.zip.Adler32().reset();
    }
  }

  public static void main(String[] args) throws Exception {
    if (args.length == 0) {
      serve();
      return;
    }
    Path file = Path.of("calls.jfr");
    try (Recording recording = new Recording()) {
      recording
          .enable("jdk.MethodTrace")
          .with("filter", "Audit$Till::refund;java.util.zip.Adler32::reset");
      recording.start();
      serve();
      recording.stop();
      recording.dump(file);
    }
    System.out.println(RecordingFile.readAllEvents(file).size() + " calls were recorded");
  }
}
