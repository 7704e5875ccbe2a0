package org.blindrelay.cli;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IFactory;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of each jar. */
@Command(
    name = "blindrelay",
    description = "An end-to-end encrypted, offline-first document database.",
    versionProvider = Main.Version.class,
    footer = {
      "",
      "A device's keys are locked with BLINDRELAY_PASSPHRASE, asked for when unset.",
      "Exit status: 0 success, 1 refused or failed, 2 wrong usage, 75 not up to date.",
      "Start with: blindrelay demo"
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    if (!Commands.HAS_DEVICE) {
      System.exit(run(args));
    }
    Preload loading = new Preload(word(args, 0));
    CommandLine parser = parser(args);
    loading.awaitProviders();
    int status = Exit.execute(parser, args);
    loading.awaitAll();
    System.exit(status);
  }

  /** Runs one command, and returns its exit status. */
  static int run(String... args) {
    return Exit.execute(parser(args), args);
  }

  /**
   * Describing a command to the parser takes time, so leaves out those that cannot be meant. With
   * no arguments, it has them all.
   */
  static CommandLine parser(String... args) {
    HomeOption home = new HomeOption();
    IFactory factory = Commands.factory(home);
    CommandLine root = new CommandLine(new Main(), factory);
    root.addMixin("home", home);
    String word = word(args, 0);
    List<Object> all =
        args.length == 1 && word.equals("--version") ? List.of() : Commands.all(home);
    for (Object command : meant(all, word)) {
      CommandLine group = new CommandLine(command, factory);
      if (args.length != 1 || !word.equals("--help")) {
        meant(verbs(command.getClass()), word(args, 1))
            .forEach(verb -> group.addSubcommand(new CommandLine(verb, factory)));
      }
      root.addSubcommand(group);
    }
    root.setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
    // Or a name such as -hull would ask for the help, and the command would seem to succeed.
    root.setPosixClusteredShortOptionsAllowed(false);
    return root.setOut(Output.writer()).setErr(Output.ERRORS);
  }

  private static String word(String[] args, int index) {
    int at = index + (args.length > 0 && args[0].equals("--home") ? 2 : 0);
    return at < args.length ? args[at] : "";
  }

  /** The command of that name, or else all of them. */
  private static List<Object> meant(List<Object> commands, String word) {
    List<Object> named = commands.stream().filter(each -> nameOf(each).equals(word)).toList();
    return named.isEmpty() ? commands : named;
  }

  private static String nameOf(Object command) {
    AnnotatedElement annotated =
        command instanceof AnnotatedElement given ? given : command.getClass();
    String name = annotated.getAnnotation(Command.class).name();
    return command instanceof Method method && name.equals(CommandSpec.DEFAULT_COMMAND_NAME)
        ? method.getName()
        : name;
  }

  private static List<Object> verbs(Class<?> group) {
    List<Object> verbs = new ArrayList<>();
    Verbs listed = group.getAnnotation(Verbs.class);
    if (listed != null) {
      verbs.addAll(CommandLine.getCommandMethods(group, null));
      verbs.addAll(List.of(listed.value()));
      verbs.sort(Comparator.comparing(Main::nameOf));
    }
    return verbs;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"blindrelay " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
