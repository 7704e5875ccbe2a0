package org.blindrelay.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.blindrelay.client.csv.Sheet;
import org.blindrelay.client.names.Names;
import org.junit.jupiter.api.Test;

/** The library shows its API and nothing else, and our own programs make do with that. */
class PublicApiTest {
  private static final String API = "org.blindrelay.client";

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(
              place -> !place.contains("test-classes") && !place.contains("-tests.jar"))
          .importPackages(
              API, "org.blindrelay.app", "org.blindrelay.discovery", "org.blindrelay.cli");

  @Test
  void publicSignaturesNameOnlyTheseTypesOfOurOtherPackages() {
    Stream<JavaClass> named =
        CLASSES.stream()
            .filter(type -> type.getPackageName().equals(API) && isPublic(type))
            .flatMap(PublicApiTest::inSignatures);
    assertThat(
            named
                .filter(type -> !type.getPackageName().equals(API))
                .map(JavaClass::getName)
                .filter(name -> name.startsWith("org.blindrelay."))
                .map(name -> name.substring("org.blindrelay.".length()))
                .distinct())
        .containsExactlyInAnyOrder(
            "access.Organization",
            "access.PublicFile",
            "access.RevocationEntry$Erase",
            "access.Role",
            "format.AttachmentHeader",
            "format.BlindrelayException",
            "format.FormatLevel",
            "format.Hash",
            "format.Item",
            "format.PublicKey",
            "merge.Transaction",
            "sync.SyncProblem",
            // A Loss has the signed originals, as proof.
            "format.ClusterMap$Node",
            "wire.Receipt",
            // SyncListener redeclares all of it.
            "sync.SyncObserver",
            // Only a Platform's author meets it.
            "store.Engine");
  }

  @Test
  void theAppAndDiscoveryUseOnlyTheApi() {
    noClasses()
        .that()
        .resideInAnyPackage("org.blindrelay.app..", "org.blindrelay.discovery..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage(API + ".*..")
        .check(CLASSES);
  }

  /** Names and Sheet only handle text. The four others need what the API does not offer yet. */
  @Test
  void theCommandUsesOnlyTheApiButForThreeJobsOfAdministrators() {
    noClasses()
        .that()
        .resideInAPackage("org.blindrelay.cli..")
        .and()
        .doNotBelongToAnyOf(
            ErasureCommand.class, RosterCommand.class, RosterGuard.class, SpaceCommand.class)
        .should()
        .dependOnClassesThat(
            resideInAPackage(API + ".*..").and(not(belongToAnyOf(Names.class, Sheet.class))))
        .check(CLASSES);
  }

  private static boolean isPublic(HasModifiers element) {
    return element.getModifiers().contains(JavaModifier.PUBLIC);
  }

  private static Stream<JavaClass> inSignatures(JavaClass type) {
    List<JavaClass> named = new ArrayList<>(type.getRawInterfaces());
    type.getRawSuperclass().ifPresent(named::add);
    type.getMembers().stream()
        .filter(PublicApiTest::isPublic)
        .forEach(member -> named.addAll(member.getAllInvolvedRawTypes()));
    return named.stream();
  }
}
