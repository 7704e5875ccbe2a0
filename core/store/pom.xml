<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.blindrelay</groupId>
    <artifactId>blindrelay-parent</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>blindrelay-store</artifactId>
  <description>Arrival logs, indexes and Merkle trees over a key-value engine.</description>
  <properties>
    <android.skip>false</android.skip>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.blindrelay</groupId>
      <artifactId>blindrelay-format</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- Each engine's module runs EngineContract. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <!-- Even with maven.test.skip, since the engines' modules must resolve it. -->
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
