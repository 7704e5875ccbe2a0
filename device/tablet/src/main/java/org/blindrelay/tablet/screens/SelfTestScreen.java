package org.blindrelay.tablet.screens;

import android.content.Intent;
import android.net.Uri;
import android.os.Bundle;
import org.blindrelay.tablet.home.Home;
import org.blindrelay.tablet.home.Scratch;
import org.blindrelay.tablet.pages.Documents;
import org.blindrelay.tablet.pages.PageView;
import org.blindrelay.tablet.selftest.Findings;
import org.blindrelay.tablet.selftest.LibraryChecks;
import org.blindrelay.tablet.selftest.PageChecks;
import org.blindrelay.tablet.selftest.SystemChecks;
import org.blindrelay.transport.Daemons;
import org.jspecify.annotations.Nullable;

/** Runs the self-test, and exports its result. That has nothing of the user's device or work. */
public final class SelfTestScreen extends Screen {
  private static final String RESULT = "result";

  private @Nullable PageView page;
  private String result = "";

  @Override
  protected void onCreate(@Nullable Bundle saved) {
    super.onCreate(saved);
    result = saved == null ? "" : saved.getString(RESULT, "");
    if (!result.isEmpty()) {
      showResult();
      return;
    }
    column("Testing…").text("This takes up to a minute, and leaves your reports alone.");
    Daemons.start("self-test", this::test);
  }

  private void test() {
    Findings findings = new Findings();
    SystemChecks.run(this, findings);
    findings.check(
        "The keystore, and making devices",
        () -> {
          try (Scratch scratch = home().scratch()) {
            new LibraryChecks(scratch.folder(), home().unlock(), Home.OPTIONS).run(findings);
          }
          return "";
        });
    PageChecks checks = new PageChecks();
    findings.check(
        "The pages' engine",
        () -> {
          String version = PageView.requireEngine();
          later(() -> startPage(checks));
          checks.awaitInto(findings);
          return version;
        });
    later(
        () -> {
          closePage();
          result = findings.text();
          showResult();
        });
  }

  private void startPage(PageChecks checks) {
    page = new PageView(this, path -> checks.routes(), this::closePage);
    show(page);
    page.open("/self-test.html");
  }

  private void closePage() {
    if (page != null) {
      page.destroy();
      page = null;
    }
  }

  private void showResult() {
    Column column = column("Self-test");
    column.code(result);
    column.button("Save the result", () -> ask(1, Documents.toCreate("self-test.txt")));
    column.button("Send the result", () -> share(result));
    column.button("Done", this::finish);
  }

  @Override
  protected void onActivityResult(int code, int outcome, @Nullable Intent answer) {
    Uri file = chosen(outcome, answer);
    if (file != null) {
      work(
          () -> {
            save(file, result);
            return () -> tell("The result is in that file.");
          });
    }
  }

  @Override
  protected void onSaveInstanceState(Bundle saved) {
    super.onSaveInstanceState(saved);
    saved.putString(RESULT, result);
  }

  @Override
  protected void onDestroy() {
    closePage();
    super.onDestroy();
  }
}
