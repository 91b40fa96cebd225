<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.convoy</groupId>
    <artifactId>convoy</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>convoy-server</artifactId>
  <description>Node wiring, REST API, security and metrics</description>
  <properties>
    <!-- One JVM per eight cores, and at least one. These tests mostly wait for timers. -->
    <tests.forkCount>0.125C</tests.forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-index</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.ratis</groupId>
      <artifactId>ratis-metrics-default</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
  </dependencies>
</project>
