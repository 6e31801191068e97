package fleetwarm.lab.services;

/**
 * Which requests an instance gets.
 *
 * @param seed picks the request data: two seeds of a mix share their ranking and nothing else
 * @param lateChanges whether plugins load and flags flip once the instance is hot
 */
public record Traffic(Mix mix, int seed, boolean lateChanges) {}
