<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>blindrelay-merge</artifactId>
  <description>The CRDT: maps, lists, text and counters.</description>
  <properties>
    <android.skip>false</android.skip>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-format</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
