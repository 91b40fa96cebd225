<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Line breaks in a message are replaced, so a client's text cannot forge a log entry. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'[\r\n]', ' '}%n</pattern>
    </encoder>
  </appender>
  <logger name="dev.convoy" level="${CONVOY_LOG_LEVEL:-INFO}"/>
  <logger name="org.apache.ratis" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
