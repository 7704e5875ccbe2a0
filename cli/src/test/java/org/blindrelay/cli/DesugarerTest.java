package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DesugarerTest {
  /** Has each kind of call and of conversion. */
  public static final class Lambdas extends ArrayList<Object> implements Supplier<List<Object>> {
    private static final long serialVersionUID = 1;

    @Override
    public List<Object> get() {
      AtomicLong count = new AtomicLong(size());
      long wide = count.get() + 5;
      Runnable dropsResult = count::incrementAndGet;
      Runnable callsSuper = super::clear;
      Runnable callsProtected = () -> removeRange(0, 0);
      List.of(dropsResult, callsSuper, callsProtected).forEach(Runnable::run);
      LongBinaryOperator captures = (a, b) -> a - b * wide + count.get() + size();
      Function<String, Integer> boxes = String::length;
      Function<Character, Long> unboxesChar = this::twice;
      ToLongFunction<Integer> unboxes = this::twice;
      IntToDoubleFunction widens = this::twice;
      Predicate<Supplier<Boolean>> unboxesResult = Supplier::get;
      Function<String, StringBuilder> constructs = StringBuilder::new;
      IntFunction<int[]> makesArray = int[]::new;
      return List.of(
          captures.applyAsLong(100, 3),
          boxes.apply("hull"),
          unboxesChar.apply('a'),
          unboxes.applyAsLong(4),
          widens.applyAsDouble(7),
          unboxesResult.test(() -> true),
          constructs.apply("deck").toString(),
          makesArray.apply(3).length);
    }

    private long twice(long number) {
      return 2 * number;
    }
  }

  @Test
  void classesDoWhatTheirLambdasDid(@TempDir Path root) throws Exception {
    for (Class<?> type : List.of(DesugarerTest.class, Lambdas.class)) {
      try (InputStream bytes = type.getResourceAsStream("/" + fileOf(type))) {
        Files.createDirectories(root.resolve(fileOf(type)).getParent());
        Files.copy(bytes, root.resolve(fileOf(type)));
      }
    }

    Desugarer.rewrite(root);

    assertThat(Files.readString(root.resolve(fileOf(Lambdas.class)), ISO_8859_1))
        .doesNotContain("LambdaMetafactory");
    try (URLClassLoader loader = loaderOf(root)) {
      Object rewritten = loader.loadClass(Lambdas.class.getName()).getConstructor().newInstance();
      assertThat(((Supplier<?>) rewritten).get()).isEqualTo(new Lambdas().get());
    }
  }

  @Test
  void everyLambdaInTheFullJarPassesTheVerifier() throws Exception {
    Path jar = Checkout.ROOT.resolve("cli/target/blindrelay.jar");
    try (ZipFile zip = new ZipFile(jar.toFile());
        URLClassLoader loader = loaderOf(jar)) {
      List<String> lambdas =
          zip.stream().map(ZipEntry::getName).filter(name -> name.contains("$$Lambda")).toList();
      assertThat(lambdas)
          .anyMatch(name -> name.startsWith("org/blindrelay/sync/cluster/ClusterSync"));
      for (String file : lambdas) {
        Class.forName(file.replace(".class", "").replace('/', '.'), true, loader);
      }
    }
  }

  private static String fileOf(Class<?> type) {
    return type.getName().replace('.', '/') + ".class";
  }

  private static URLClassLoader loaderOf(Path classes) throws IOException {
    return new URLClassLoader(
        new URL[] {classes.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
  }
}
