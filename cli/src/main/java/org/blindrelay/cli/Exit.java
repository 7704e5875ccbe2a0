package org.blindrelay.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import org.blindrelay.format.BlindrelayException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Exit statuses, and the one place that turns a failure into a message. A stack trace is shown only
 * for a bug, or when BLINDRELAY_DEBUG is set.
 */
final class Exit {
  static final int OK = 0;
  static final int FAILED = 1;
  static final int USAGE = 2;
  static final int NOT_UP_TO_DATE = 75;

  /** Wrong usage that the parser cannot see. */
  static final class UsageException extends BlindrelayException {
    private static final long serialVersionUID = 1;

    UsageException(String message) {
      super(message);
    }
  }

  private Exit() {}

  static int execute(CommandLine root, String[] args) {
    root.setParameterExceptionHandler((e, unused) -> wrongUsage(e));
    root.setExecutionExceptionHandler((e, command, parsed) -> failed(unwrapped(e)));
    root.setExecutionStrategy(Exit::run);
    try {
      Input.requireDecodedArguments(args);
      return root.execute(args);
    } catch (BlindrelayException | OutOfMemoryError e) {
      return failed(e);
    }
  }

  /**
   * After a name, {@code -h} may be meant as another, and a script must not take it for success.
   */
  private static int run(CommandLine.ParseResult parsed) {
    for (CommandLine.ParseResult each = parsed; each != null; each = each.subcommand()) {
      if (each.isUsageHelpRequested() && !each.matchedPositionals().isEmpty()) {
        throw new ParameterException(
            each.commandSpec().commandLine(),
            "Nothing was done. Ask for help with no other words, or put -- before a name that starts with a dash.");
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Says why a file operation failed; these exceptions' own messages give only the path. */
  static String reason(IOException e) {
    if (e instanceof NoSuchFileException) {
      return e.getMessage() + ": no such file or folder";
    } else if (e instanceof AccessDeniedException) {
      return e.getMessage() + ": permission denied";
    } else if (e instanceof FileAlreadyExistsException) {
      return e.getMessage() + ": already exists";
    } else if (e instanceof NotDirectoryException) {
      return e.getMessage() + ": not a folder";
    }
    return String.valueOf(e.getMessage());
  }

  private static int wrongUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    complain(e.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(e, Output.ERRORS)) {
      CommandLine.Help help = command.getHelp();
      Output.note((help.fullSynopsis() + help.commandList()).stripTrailing());
    }
    Output.note("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return USAGE;
  }

  /** The parser wraps an {@link Error} that a command's method throws. */
  private static Throwable unwrapped(Exception e) {
    return e instanceof CommandLine.ExecutionException && e.getCause() instanceof Error cause
        ? cause
        : e;
  }

  static int failed(Throwable e) {
    boolean trace = System.getenv("BLINDRELAY_DEBUG") != null;
    if (e instanceof BlindrelayException) {
      complain(e.getMessage());
    } else if (e instanceof IOException io) {
      complain(reason(io));
    } else if (e instanceof UncheckedIOException && e.getCause() instanceof IOException io) {
      complain(reason(io));
    } else if (e instanceof OutOfMemoryError) {
      complain(
          ("out of memory, with a heap of " + (Runtime.getRuntime().maxMemory() >> 20) + " MB.")
              + " Give it more, as with BLINDRELAY_JAVA_OPTS=-Xmx1g.");
    } else {
      complain("this is a bug; please report it with the lines below.");
      trace = true;
    }
    if (trace) {
      e.printStackTrace(Output.ERRORS);
    }
    return e instanceof UsageException ? USAGE : FAILED;
  }

  /** A message may quote someone else's file, which must not steer the terminal. */
  static void complain(@Nullable String message) {
    Output.note(("blindrelay: " + message).replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?"));
  }
}
