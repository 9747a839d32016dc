<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.hexmoor</groupId>
    <artifactId>hexmoor</artifactId>
    <version>4.0.0</version>
  </parent>
  <artifactId>hexmoor-testing</artifactId>
  <description>The deterministic simulator, fault tests and architecture rules.</description>

  <dependencies>
    <dependency>
      <groupId>com.hexmoor</groupId>
      <artifactId>hexmoor-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.hexmoor</groupId>
      <artifactId>hexmoor-server</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>2.0.8</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The keys of S3Server, which the nodes of a fault test inherit. -->
          <environmentVariables>
            <AWS_ACCESS_KEY_ID>test-access-key</AWS_ACCESS_KEY_ID>
            <AWS_SECRET_ACCESS_KEY>test-secret-key</AWS_SECRET_ACCESS_KEY>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
