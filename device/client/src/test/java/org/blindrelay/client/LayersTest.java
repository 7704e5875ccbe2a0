package org.blindrelay.client;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.client.query.Queries;
import org.blindrelay.client.runtime.Core;
import org.junit.jupiter.api.Test;

/**
 * The API's package is no layer: its entry points stand on all the others, and any of those may use
 * its values and interfaces.
 */
class LayersTest {
  private static final String API = "org.blindrelay.client";

  /** The lowest first. */
  private static final List<String> LAYERS =
      Stream.of(
              "names",
              "forms",
              "issue",
              "storage",
              "sync",
              "coverage",
              "files",
              "auth.identity",
              "auth.keys",
              "auth.quarantine",
              "auth",
              "status",
              "documents.changes",
              "documents.snapshots",
              "documents.attachments",
              "legacy",
              "documents.history",
              "documents",
              "query",
              "lines",
              "csv",
              "maintenance",
              "runtime",
              "salvage",
              "background",
              "tooling")
          .map(name -> API + "." + name)
          .toList();

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(API);

  @Test
  void everyPackageHasALayer() {
    assertThat(
            CLASSES.stream()
                .map(JavaClass::getPackageName)
                .distinct()
                .filter(name -> !name.equals(API)))
        .containsExactlyInAnyOrderElementsOf(LAYERS);
  }

  @Test
  void eachBuildsOnlyOnThoseBelowItSoThereIsNoCycle() {
    for (int i = 1; i < LAYERS.size(); i++) {
      String[] lower = LAYERS.subList(0, i).toArray(String[]::new);
      noClasses()
          .that()
          .resideInAnyPackage(lower)
          .should()
          .dependOnClassesThat()
          .resideInAPackage(LAYERS.get(i))
          .check(CLASSES);
    }
  }

  @Test
  void noLayerCallsBackIntoAnEntryPoint() {
    DescribedPredicate<JavaClass> entryPoints =
        describe(
            "hold a device's state",
            type ->
                type.getPackageName().equals(API)
                    && type.getFields().stream()
                        .map(JavaField::getRawType)
                        .anyMatch(
                            field ->
                                field.isEquivalentTo(Core.class)
                                    || field.isEquivalentTo(Queries.class)));
    assertThat(CLASSES.that(entryPoints).contain(Device.class)).isTrue();
    noClasses()
        .that()
        .resideOutsideOfPackages(API, API + ".tooling")
        .should()
        .dependOnClassesThat(entryPoints)
        .check(CLASSES);
  }
}
