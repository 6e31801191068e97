/**
 * Differential fuzzing: the stock JVM, the interpreter, local code and cached code must print the
 * same for generated programs. Each program is checked by threads of its own.
 */
package fleetwarm.lab.fuzz;
