/**
 * Writes random guest programs and process histories from a seed. The programs aim at an optimizer:
 * they are full of things that look constant, sole or dead for a while and then are not. One
 * generator belongs to one thread.
 */
package fleetwarm.lab.fuzz.generator;
