<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
  xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.convoy</groupId>
    <artifactId>convoy</artifactId>
    <version>0.4.1-SNAPSHOT</version>
  </parent>
  <artifactId>convoy-protocol</artifactId>
  <description>Replication, following, controller and failover as I/O-free state machines</description>
  <dependencies>
    <dependency>
      <groupId>dev.convoy</groupId>
      <artifactId>convoy-model</artifactId>
    </dependency>
  </dependencies>
</project>
