<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.convoy</groupId>
  <artifactId>convoy-java-clients</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <description>Copies each client to its own target/lib, because their class paths conflict</description>
  <modules>
    <module>elasticsearch</module>
    <module>flink</module>
    <module>opensearch</module>
    <module>spring-data</module>
  </modules>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.9.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
