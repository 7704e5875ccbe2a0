<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>blindrelay-client</artifactId>
  <description>The device library and its public API.</description>
  <properties>
    <android.skip>false</android.skip>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-merge</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-secrets</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-store-sqlite</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
