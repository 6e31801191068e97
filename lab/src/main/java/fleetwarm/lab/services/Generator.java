package fleetwarm.lab.services;

import java.io.IOException;

/** Writes one service and its requests. */
public interface Generator {
  Sources sources(Size size) throws IOException;

  Script requests(Size size, Traffic traffic);
}
