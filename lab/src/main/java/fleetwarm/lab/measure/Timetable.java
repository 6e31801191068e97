package fleetwarm.lab.measure;

import fleetwarm.lab.support.Scratch;

/**
 * Requests at a fixed rate, over all connections, from the moment at which a server listens, or
 * another service has first answered.
 *
 * @param scratch for the load generator's processes
 */
public record Timetable(Scratch scratch, double requestsASecond, double seconds) {}
