/**
 * The starts that a warm start is compared with: the floor, and a start that shares only profiles.
 * {@link fleetwarm.lab.baselines.Baselines} runs in the harness. The rest runs in the processes
 * that it starts, on their guest thread unless a class says otherwise.
 */
package fleetwarm.lab.baselines;
