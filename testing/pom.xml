<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.hexmoor</groupId><artifactId>hexmoor</artifactId><version>1.0.0</version></parent>
  <artifactId>hexmoor-testing</artifactId>
  <properties><maven.compiler.release>25</maven.compiler.release></properties>
  <dependencies>
    <dependency><groupId>com.hexmoor</groupId><artifactId>hexmoor-cli</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
