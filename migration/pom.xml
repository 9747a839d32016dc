<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.hexmoor</groupId>
    <artifactId>hexmoor</artifactId>
    <version>4.0.0</version>
  </parent>
  <artifactId>hexmoor-migration</artifactId>
  <description>The only reader of data format versions 1 to 3.</description>

  <dependencies>
    <dependency>
      <groupId>com.hexmoor</groupId>
      <artifactId>hexmoor-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
