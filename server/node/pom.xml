<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>blindrelay-node</artifactId>
  <description>Joins a gateway and replicas into one node, and links it to others. No sockets, threads or clocks.</description>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-replica</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-reconcile</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
