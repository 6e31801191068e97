package fleetwarm.lab.fuzz.generator;

import java.util.List;

/**
 * A method that generated code may call. It calls only methods of lower rank, so every program
 * ends.
 */
record Method(String owner, String name, int rank, Type result, List<Type> parameters) {
  String signature() {
    StringBuilder text = new StringBuilder(result.java + " " + name + "(");
    for (int i = 0; i < parameters.size(); i++) {
      text.append(i == 0 ? "" : ", ").append(parameters.get(i).java).append(" p").append(i);
    }
    return text.append(")").toString();
  }

  /** Returns the parameters' names, as in a call that passes them all on. */
  String parameterNames() {
    return "(" + String.join(", ", List.of("p0", "p1", "p2").subList(0, parameters.size())) + ")";
  }
}
