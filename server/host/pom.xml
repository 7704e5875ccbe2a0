<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>blindrelay-host</artifactId>
  <description>What a node's gateway and replicas share: its identity, loops, map and revocation list.</description>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-reconcile</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
