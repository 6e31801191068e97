# An image of a JVM service that starts on shared code. docs/deploys.md has the whole rollout.
# It needs the image of deploy/Dockerfile. Build it beside the service's jar:
#   docker build -f service.Dockerfile --build-arg JAR=target/shop.jar -t shop:v42 .
FROM eclipse-temurin:25-jre
COPY --from=fleetwarm:0.7.0 /opt/fleetwarm /opt/fleetwarm
ARG JAR
COPY ${JAR} /app/service.jar
WORKDIR /app

# The JDK caches no class of a nested jar, so a jar of Spring Boot 3.3 or later is extracted.
RUN if grep -q spring-boot-jarmode-tools service.jar; then \
  java -Djarmode=tools -jar service.jar extract --destination out && mv out/* . && rmdir out; fi

# Runs the service once, and keeps its classes in the JDK's AOT cache; see docs/aot.md. A Spring
# Boot service exits by itself with this property, and any other needs its own way to do so. The
# heap is named because a share of a large build machine could pass 32 GB, and the cache would then
# not fit the instances. Cached adapters would be code for the build machine's processor.
RUN java -XX:AOTCacheOutput=/app/service.aot -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
  -XX:+UseG1GC -Xmx1g -Dspring.context.exit=onRefresh -jar /app/service.jar

# Seeders and instances share the image, and differ only in FLEETWARM_OPTIONS and their key.
# The collector is named because the JVM would pick another one in a small container.
USER 10001
ENTRYPOINT ["/opt/fleetwarm/fleetwarm", "java", "--", "-XX:AOTCache=/app/service.aot", \
  "-XX:+UseG1GC", "-XX:MaxRAMPercentage=70", "-jar", "/app/service.jar"]
