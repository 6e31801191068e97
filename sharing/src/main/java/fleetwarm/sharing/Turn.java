package fleetwarm.sharing;

/**
 * Leave to compile one routine, and when. Hand it back with the code. Immutable.
 *
 * @param notBeforeNs until then the code may yet come from another instance
 * @param instances how many instances the compile is for; multiply the routine's heat by it
 * @param lot among equally hot routines, take the lowest first, so that instances divide a backlog
 * @param grade the {@link Grade} that the code gets
 */
public record Turn(long notBeforeNs, int instances, int lot, int grade) {}
