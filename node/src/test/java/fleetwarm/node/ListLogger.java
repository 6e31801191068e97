package fleetwarm.node;

import java.util.List;
import org.slf4j.Marker;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.Level;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.SubstituteLogger;

/** Adds every message to a list. */
public final class ListLogger extends EventRecordingLogger {
  private final List<String> lines;

  public ListLogger(List<String> lines) {
    super(new SubstituteLogger("node", null, true), null);
    this.lines = lines;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
    lines.add(
        MessageFormatter.basicArrayFormat(pattern, arguments)
            + (cause == null ? "" : ": " + cause));
  }
}
