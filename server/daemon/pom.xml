<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>blindrelay-server</artifactId>
  <description>One node as a process, and a local cluster of them.</description>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-membership</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-store-rocksdb</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.conscrypt</groupId>
      <artifactId>conscrypt-openjdk-uber</artifactId>
    </dependency>
  </dependencies>
</project>
