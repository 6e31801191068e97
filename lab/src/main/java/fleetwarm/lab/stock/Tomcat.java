package fleetwarm.lab.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.lab.services.Script;
import fleetwarm.lab.services.Workspace;
import fleetwarm.lab.support.Folders;
import java.io.File;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a sample's WAR in the Tomcat distribution that lies in its {@code lib}. */
final class Tomcat {
  private static final String CONTEXT = "parcels";
  private static final int CYCLES_BEFORE_REDEPLOY = 4;

  private static final String SERVER =
      """
      <Server port="-1">
        <Service name="Catalina">
          <Connector address="127.0.0.1" port="${http.port}" bindOnInit="false"/>
          <Engine name="Catalina" defaultHost="localhost">
            <Host name="localhost" appBase="webapps" autoDeploy="false" deployIgnore="${ignored}"/>
          </Engine>
        </Service>
      </Server>
      """;

  /** Tomcat's own manager, without a login. Only a job that redeploys has it. */
  private static final String MANAGER =
      """
      <web-app>
        <servlet>
          <servlet-name>manager</servlet-name>
          <servlet-class>org.apache.catalina.manager.ManagerServlet</servlet-class>
        </servlet>
        <servlet-mapping>
          <servlet-name>manager</servlet-name>
          <url-pattern>/*</url-pattern>
        </servlet-mapping>
      </web-app>
      """;

  private Tomcat() {}

  /** The options that name its build. A WAR that is deployed later is a plugin. */
  static List<String> roots(Path war) {
    return List.of(
        "--code",
        "" + war.resolveSibling("lib/tomcat/lib"),
        "--code",
        "" + war,
        Job.PLUGIN_PATH,
        Job.FOLDER + "/webapps/" + CONTEXT + "##2");
  }

  /** What {@code catalina.sh run} gives to {@code java}. */
  static List<String> arguments(Path war, boolean redeploys)
      throws IOException, InterruptedException {
    Path home = war.resolveSibling("lib/tomcat");
    Workspace.keepFolder(
        war.resolveSibling(Job.TEMPLATE),
        base -> {
          Folders.copy(home.resolve("conf"), base.resolve("conf"));
          Folders.write(base, "conf/server.xml", SERVER.getBytes(UTF_8));
          Folders.write(base, "webapps/" + CONTEXT + "##1.war", Files.readAllBytes(war));
          Folders.write(base, "webapps/manager/WEB-INF/web.xml", MANAGER.getBytes(UTF_8));
          Folders.write(
              base,
              "webapps/manager/META-INF/context.xml",
              "<Context privileged='true'/>".getBytes(UTF_8));
        });
    List<String> arguments = new ArrayList<>();
    for (String opened :
        List.of(
            "java.base/java.lang",
            "java.base/java.io",
            "java.base/java.util",
            "java.base/java.util.concurrent",
            "java.rmi/sun.rmi.transport")) {
      arguments.add("--add-opens=" + opened + "=ALL-UNNAMED");
    }
    arguments.addAll(
        List.of(
            "-Dcatalina.home=" + home,
            "-Dcatalina.base=" + Job.FOLDER,
            "-Dhttp.port=" + Job.PORT,
            "-Dignored=" + (redeploys ? "nothing" : "manager"),
            "-cp",
            home.resolve("bin/bootstrap.jar")
                + File.pathSeparator
                + home.resolve("bin/tomcat-juli.jar"),
            "org.apache.catalina.startup.Bootstrap",
            "start"));
    return arguments;
  }

  /**
   * The same requests, but after some cycles another WAR takes over. It is deployed beside the
   * first, so that no other connection meets a gap, and the first goes one cycle later.
   */
  static Script withRedeploy(Script requests, Path otherWar) {
    String cycle = new String(requests.cycle(), UTF_8);
    String deploy =
        "GET /manager/deploy?path=/%s&version=2&war=%s\n"
            .formatted(CONTEXT, URLEncoder.encode("file:" + otherWar, UTF_8));
    String undeploy = "GET /manager/undeploy?path=/" + CONTEXT + "&version=1\n";
    return Script.of(cycle.repeat(CYCLES_BEFORE_REDEPLOY) + deploy + cycle + undeploy, cycle);
  }
}
