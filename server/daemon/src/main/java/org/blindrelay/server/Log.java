package org.blindrelay.server;

import com.google.gson.JsonObject;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.jspecify.annotations.Nullable;

/**
 * The node's log, on standard error: one JSON object a line. A message may quote a client, which
 * can neither forge a line nor flood the disk. Each level has its own allowance, so that chatter
 * never crowds out an error, and its next line says how many were dropped.
 */
public final class Log {
  static final int BURST_LINES = 500;
  static final int MAX_MESSAGE_CHARS = 2000;
  private static final int MAX_STACK_CHARS = 8000;
  private static final long NANOS_PER_LINE = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Log INFO = new Log("info", System.err, System::nanoTime);
  private static final Log WARNING = new Log("warning", System.err, System::nanoTime);
  private static final Log ERROR = new Log("error", System.err, System::nanoTime);

  private final String level;
  private final PrintStream out;
  private final LongSupplier nanos;

  /** When the lines written so far will have been earned. */
  private long paidUntil;

  private long dropped;

  Log(String level, PrintStream out, LongSupplier nanos) {
    this.level = level;
    this.out = out;
    this.nanos = nanos;
    this.paidUntil = nanos.getAsLong();
  }

  public static void line(String message) {
    INFO.write(message, null);
  }

  public static void warn(String message) {
    WARNING.write(message, null);
  }

  static void error(String message) {
    ERROR.write(message, null);
  }

  static void bug(String message, Throwable cause) {
    ERROR.write(message, cause);
  }

  /** Sends here what libraries log, which would else reach standard error in a form of its own. */
  static void adopt(Logger libraries, Log log) {
    Arrays.stream(libraries.getHandlers()).forEach(libraries::removeHandler);
    libraries.addHandler(
        new Handler() {
          @Override
          public void publish(LogRecord record) {
            if (record.getLevel().intValue() >= Level.WARNING.intValue()) {
              String message = new SimpleFormatter().formatMessage(record);
              log.write(record.getLoggerName() + ": " + message, record.getThrown());
            }
          }

          @Override
          public void flush() {}

          @Override
          public void close() {}
        });
  }

  static void adoptLibraries() {
    adopt(Logger.getLogger(""), WARNING);
  }

  synchronized void write(String message, @Nullable Throwable cause) {
    long now = nanos.getAsLong();
    long owed = Math.max(0, paidUntil - now);
    if (owed >= BURST_LINES * NANOS_PER_LINE) {
      dropped++;
      return;
    }
    paidUntil = now + owed + NANOS_PER_LINE;
    JsonObject line = new JsonObject();
    line.addProperty("time", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString());
    line.addProperty("level", level);
    line.addProperty("message", cut(message, MAX_MESSAGE_CHARS));
    if (cause != null) {
      StringWriter stack = new StringWriter();
      cause.printStackTrace(new PrintWriter(stack));
      line.addProperty("stack", cut(stack.toString(), MAX_STACK_CHARS));
    }
    if (dropped > 0) {
      line.addProperty("dropped_before", dropped);
      dropped = 0;
    }
    out.println(line);
  }

  private static String cut(String text, int chars) {
    return text.substring(0, Math.min(text.length(), chars));
  }
}
