/**
 * Measures what validating claims costs a new process, on a made-up world whose size and sharing
 * can be chosen. Each measurement has a process of its own, and one thread.
 */
package fleetwarm.lab.validation;
