# An image of a JVM service that starts on shared code. docs/deploys.md has the whole rollout.
# It needs the image of deploy/Dockerfile. Build it beside the service's jar:
#   docker build -f service.Dockerfile --build-arg JAR=target/shop.jar -t shop:v42 .
FROM eclipse-temurin:25-jre
COPY --from=fleetwarm:0.1.0 /opt/fleetwarm /opt/fleetwarm
ARG JAR
COPY ${JAR} /app/service.jar
WORKDIR /app

# A Spring Boot jar gains much more from the cache if this image has its extracted copy instead.
# Runs the service once, and keeps its classes in a JDK AOT cache. A Spring Boot service exits by
# itself with this property; stop any other with --while. The heap is named because a share of a
# large build machine could pass 32 GB, and the cache would then not fit the instances.
RUN /opt/fleetwarm/fleetwarm prepare --aot /app/aot -- \
  -XX:+UseG1GC -Xmx1g -Dspring.context.exit=onRefresh -jar /app/service.jar

# Seeders and instances share the image, and differ only in FLEETWARM_OPTIONS and their key.
# The collector is named because the JVM would pick another one in a small container.
USER 10001
ENTRYPOINT ["/opt/fleetwarm/fleetwarm", "java", "--aot", "/app/aot", "--", \
  "-XX:+UseG1GC", "-XX:MaxRAMPercentage=70", "-jar", "/app/service.jar"]
