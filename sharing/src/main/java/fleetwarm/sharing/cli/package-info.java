/**
 * What the command lines of all runtimes have in common. It belongs to the thread that starts an
 * instance.
 */
package fleetwarm.sharing.cli;
