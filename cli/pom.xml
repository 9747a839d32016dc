<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.hexmoor</groupId><artifactId>hexmoor</artifactId><version>1.0.0</version></parent>
  <artifactId>hexmoor-cli</artifactId>
  <properties><maven.compiler.release>25</maven.compiler.release></properties>
  <dependencies>
    <dependency><groupId>com.hexmoor</groupId><artifactId>hexmoor-client</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>com.hexmoor</groupId><artifactId>hexmoor-server</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
    <dependency><groupId>de.siegmar</groupId><artifactId>fastcsv</artifactId><version>4.4.1</version></dependency>
  </dependencies>
</project>
