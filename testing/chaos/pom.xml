<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>blindrelay-chaos</artifactId>
  <description>Faults against real processes, and the checker of the promises.</description>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
