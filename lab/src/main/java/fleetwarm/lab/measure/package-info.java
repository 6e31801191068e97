/**
 * Runs real instances and nodes, checks every answer, and times starts from outside. A {@link
 * fleetwarm.lab.measure.Instance} has a thread for each of its pipes; the rest belongs to the
 * thread of the command.
 */
package fleetwarm.lab.measure;
