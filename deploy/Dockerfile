# One node, with only the server's jar.
# Build it in the unpacked release archive: docker build -f deploy/Dockerfile .
FROM eclipse-temurin:17-jre
COPY blindrelay LICENSE /opt/blindrelay/
COPY lib/blindrelay-server.jar lib/jvm.options lib/compiler.json /opt/blindrelay/lib/
COPY third-party /opt/blindrelay/third-party
COPY deploy/start-node /opt/blindrelay/
ENV PATH=/opt/blindrelay:$PATH
RUN install -d -o 7400 -g 7400 -m 700 /var/lib/blindrelay
USER 7400:7400
VOLUME /var/lib/blindrelay
EXPOSE 7400 9400
CMD ["start-node"]
