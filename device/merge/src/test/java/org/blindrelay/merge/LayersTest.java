package org.blindrelay.merge;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayersTest {
  private static final String ROOT = "org.blindrelay.merge";

  /** The lowest first. */
  private static final List<String> LAYERS =
      Stream.of(
              "",
              ".snapshot",
              ".graph",
              ".text",
              ".crdt",
              ".past",
              ".legacy",
              ".conflict",
              ".edit",
              ".undo")
          .map(ROOT::concat)
          .toList();

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(ROOT);

  @Test
  void thePackagesFormNoCycle() {
    slices().matching("org.blindrelay.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void eachBuildsOnlyOnThoseBelowIt() {
    for (int i = 1; i < LAYERS.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(LAYERS.subList(0, i).toArray(String[]::new))
          .should()
          .dependOnClassesThat()
          .resideInAPackage(LAYERS.get(i))
          .check(CLASSES);
    }
  }
}
